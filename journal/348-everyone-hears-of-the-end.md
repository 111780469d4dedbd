# Everyone hears of the end

**How it showed.** 75 s after the origin had exited, all who had been in the queue were still running, and said "queued". Those who had been shed never reported what they had missed since.
And if the disk stalled for 9 s as the input ended, the origin exited before it sent the end to anyone.

**The cause.** Only the last generation said that a broadcast was over, and only a viewer that was being fed got it. The origin counted its stay from the end of its input, and not from when that was durable.

**The fix.**

- After the end, the origin adds `Ended`, with the last manifest, to every reply. It stays until all whom it turned away *before* the end are due to have asked again, so that latecomers cannot hold it.
- A viewer ends, and reports its gap, once it has that manifest and the delay bound has passed. Until then it may still play what is on its way. The same rule ends a viewer that was starting at the last manifest, and never got further.
- The manifest counts only if the origin has signed the time of the same run for this viewer. Otherwise the end of an earlier broadcast could be replayed.
- The origin counts its stay from when the end is durable.

**The cost.** With a queue, the origin exits up to 63 s after its input ends, where it took 8 s. There is one new kind of message, which viewers of 0.3 ignore.

**What is left.** A viewer that is cut off until the origin has exited has nobody to ask. One that is queued takes turns among the trackers, so with separate trackers it may not call the origin in time.

**The tests** are in `crates/proto/tests/hostile/endings.rs`. In `audit/cases` they are `viewer/queued_viewer_misses_the_end.py`, `promises/queued_viewer_never_ends.py` and `storage/stalled_disk_loses_the_end.py`.
