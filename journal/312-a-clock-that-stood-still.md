# 312. A clock that stood still

A virtual machine that is paused or moved commonly stops its clock too.

**How it showed,** on simulated time, with a machine that stood still for 10 s:

- A viewer's: from then on it skipped 71% of the stream, and played the rest more than 8 s late. Ten minutes later it was the same.
- The origin's: viewers took all video for too old, and played nothing for 584 s.

**The cause.** A viewer asked for the origin's time only every ten minutes, and of two readings it always kept the later. Both assume that clocks run on.

**The fix.** The date of each new manifest is held against our idea of the time.

- An age can only err high, so one below zero proves that our clock has lost time. The reading is dropped, and nothing plays until the origin has answered again.
- An age of over half the delay bound may mean that the origin's clock has lost time. The time is asked for again, at most every 10 s.
- A new reading that disproves the last one replaces it.

**What it costs.** While video reaches viewers more than 4 s old, each asks for the time every 10 s.

**What no program can know.** A machine whose clocks all stood still cannot tell until it hears from another. What a viewer holds when it wakes can therefore be played late,
and what an origin made just before its pause seems younger than it is.

**Tests.** `a_viewer_whose_clock_stood_still_learns_the_time_again` and `viewers_play_again_soon_after_the_origins_clock_stood_still`, in `hostile`.
