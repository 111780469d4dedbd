# 1830. A power cut hid the end of a replay

**Found by** the second outside check of 0.5.0. The log was whole, and the replay stopped where `log.ends` had last reached the disk.

**The cause.** The newest segment was read only as far as that note, which is not synced, and which no later run writes again.

**The fix.** At its first look the reader syncs that segment itself, and takes all of it. So it still offers nothing that is not durable.

**Tests.** `all_that_outlasted_a_power_cut_is_offered_though_the_note_of_its_end_did_not`, `power_cut_hides_the_end_of_the_replay.py`, `power_cut_shortens_the_hls_replay.py`.
