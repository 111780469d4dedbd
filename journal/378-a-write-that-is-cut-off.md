# A write that is cut off

**How it showed.** A native viewer was stopped for 15 s between its last look at the clock and its write. On waking it handed over video 12.6 to 15.9 s old, 8 times of 8, and counted that as played.

**The cause.** No reading of the clock can cover the step after it. And the clock was read after the write only to be recorded.

**The fix** has two parts.

- On Linux, `swarmcast watch` writes to a copy of the descriptor, and a timer's signal replaces that copy at the deadline with one that refuses writes. The kernel delivers the signal before the woken thread runs anything else.
  The write fails, and the generation is skipped. With the same stop, the oldest play was 1.5 s old.
- On every system, a write that ends beyond the limit is an event `late`, and never `played`. The player then rejoins at a keyframe.

**What remains.** A write that is held up inside the kernel still arrives late, and is reported. So does one on another system, or in the library, which must not take a signal from its program.
A stop just after a timely write is reported as late too, since it cannot be told from these.

**A burst.** Once, 14 verified generations were dropped as `slow_player` though the player read at once. The writer slept for 10 ms whenever the pipe was not nearly empty, so a burst with one date ran past its deadline.
The wait now begins at 0.1 ms and doubles. That run has not been repeated.

**The cost.** Six more system calls for each generation and player, and the signal `SIGRTMIN`. A program that reads `--events` may meet the new event.

**The tests.** `a_write_that_is_held_up_after_its_last_look_at_the_clock_writes_nothing`, `a_write_that_ends_beyond_the_limit_is_reported_as_late_and_not_as_played` and `a_burst_is_not_slowed_for_a_player_that_reads_at_once`.
In `audit/cases`, `promises/stopped_viewer_plays_late.py` and `viewer/late_write_counts_as_played.py`.
