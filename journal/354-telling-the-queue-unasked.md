# Telling the queue of the end, unasked

**How it showed.** After [entry 348](348-everyone-hears-of-the-end.md), the check of promises still found queued viewers running 20 s after the end: 2 of 48, and with a separate tracker 19 of 58.

**The cause.** The origin told only those who called it. One who waits takes turns among the servers, so the origin could exit before that viewer's next call to it. We did not trace the two who had no tracker.

**The fix.** The origin remembers whom it has lately turned away, and sends each of them `Ended` three times, at about 300 kbit/s in all. Their addresses were proven when they asked.

**The cost** is a table of up to 2,048 viewers. Any beyond those still hear only if they call, and so does one whose NAT has forgotten the origin.

**The test** is `a_long_queue_hears_of_the_end_at_once_even_if_it_takes_turns_with_a_separate_tracker`, in `crates/proto/tests/hostile/endings.rs`. Without the fix, 35 of its 40 viewers end in time.
