# 7104. Recording stopped with room left

**Found by** the outside check of 0.7.0: `recording` 6, 9 and 12.

**A standby saved 19 s where the origin saved 30.** No cover names what the other origin signed, so none of its log could be trimmed.
To pass covers across would have made one folder's log depend on copied input, which stops coming well before the disk is full. Instead, just before recording would stop, a standby deletes segments that the other origin has said it holds within the last 3 s.
They must also have been followed while its own input was being saved, so that this folder still has that time. That excuses nothing: they are fetched again once there is room. It knows this only of its present run.

**A burst after a pause stopped recording early,** in 8 runs of 12. Each second that a pipe kept the origin waiting earned it 31 MB that need not wait for the disk. That credit is now at most the lead that [an unpaced pipe](6100-the-log-ran-ahead-of-its-cover.md) may have. No run of 12 then saved too little.

**`--retain` deleted a replaced origin's window,** which lay in `backfill`. That is now spared as the log is, within the same 7/16.

Where `fallocate` is not supported, the disk's reserve is written out. A reserve that cannot be had is said, and so is any failure to make room.

**Tests.** `a_standby_trims_what_it_followed_beside_its_own_input_as_far_as_the_other_holds_it`, `and_so_it_does_after_a_pause` and `retention_spares_the_window_that_can_be_rewound_though_it_was_copied`. `nor_is_it_for_a_pipe_with_no_pacing` restores the unpaced run that b379a781 took out.
