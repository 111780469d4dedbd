# 7203. Epochs that overlap in an export

**Found by** the outside check of 0.7.0, core 8. `export --rendition 0` had 64 to 106 pictures twice where a new epoch began.

**Cause.** The epochs that one origin began were read in one pass, as if each ended before the next. But the standby may have gone on with the first while the origin began the second.

**Fix.** An epoch that the other origin has signed any of ends its pass. The storyline then orders the passes, as it does for a replay.

**Tests.** `an_epoch_that_begins_before_the_last_has_stopped_repeats_nothing` and `export_of_the_log_repeats_at_a_new_epoch.py`.
