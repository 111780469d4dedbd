# 1013. Two races on a filling disk

`as_the_disk_fills_only_the_log_that_saved_input_covers_is_deleted` failed in 2 runs of 63 on a busy machine. Its input comes with no pacing, so the log and the input's writer run far ahead of each other by turns. Both faults were the origin's.

**Recording stopped beside 9 MB of log that could have gone.** The writer took its whole backlog at once, and marked the log as covered only after saving all of it. Now each note of what was sent has its place among the records, and is applied there.
With that alone, 1 run of 88 failed, and in the other way.

**The origin exited on a full disk.** We did not catch this one in the act, and found two ways by reading:

- The log retried a write only if its own call had made room. If the input's writer had just made that room, while the log waited for the lock, it gave up. Now any deletion since its last failure earns a retry. Retrying whenever the disk shows free bytes would loop for ever on one that has run out of inodes.
- A run that began on a nearly full disk never took its reserve. Now it takes it if it fits.

With all three, none of 168 runs failed.
