# 2603. Retention had lost its crash tests

Found by [a second reading of changed tests](1976-a-second-reading-of-changed-tests.md).

**Cause.** They went with the log's own retention. What replaced it works on real folders, and not on the model of a disk.

**Fix.** `log/space/crash_tests.rs` notes the folders' names before each deletion and sync. It then makes every state in which each folder's unsynced changes were kept, lost, or kept without their notes. Each must have the newest record and all that retention spares, verify, open in the same epoch, and be retained again.

`retention_leaves_the_log_room_for_the_window_that_can_be_rewound` is back too. Its 3 GB are now 4, since segments are dated by their starts and not by their ends.

Neither found a fault in retention.
