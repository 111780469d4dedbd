# 3940. At a high rate, a backup was not saved from before a gap

**Found by** the tenth outside check. The main encoder had 6 s more delay than its backup, and dropped 0.6 s. At 40 Mbit/s no export had the 1.6 s up to its next keyframe, though the backup had delivered them. At 10 Mbit/s nothing was lost.

**Cause.** [Journal 3870](3870-three-gaps-that-a-backup-could-fill.md) has each reserve keep its last 8 s. Once those passed 32 MB, it dropped all of them, not just the excess.

**Fix.** Only the oldest groups of pictures are dropped. That alone would keep at most 6.4 s at 40 Mbit/s, which is too little for this case. So the reserves that are connected now share the 96 MB that three could take before, up to 64 MB each.

**Tests.** `a_backup_at_a_high_rate_is_saved_from_well_before_a_gap`, and `ingest/backups_look_back_is_dropped_at_a_high_rate.py`, which lost 1.6 s and now loses none.

**Cost.** A single reserve at a high rate holds up to 64 MB for this, where it held 32.

**Still open.** With a keyframe every 2 s, the whole 8 s fit up to about 45 Mbit/s for one reserve, 35 for two and 23 for three, by calculation. Three at 40 Mbit/s were saved from 3.9 to 5.3 s before a gap.
A gap gives all of it to the disk's queue at once. That holds 128 MB, and beyond that refuses the encoder on air too. So keeping more would need it to be given out at the disk's pace.
