# 3621. A backup with other lip sync cost 8 s

Found by the eighth outside check. Viewers skipped 8 s at a change between unlike encoders that put the sound 200 ms apart against the picture. [Journal 3102](3102-a-loop-lined-a-backup-up-wrongly.md) had caused it.

**Cause.** Picture and sound had to fit at delays within 120 ms of each other.

**Fix.** If that gives no answer, they may be 1 s apart. The delay must still be the only one that fits. To allow 1 s from the start would lose the lining up of a still picture by its sound, which would then fit at many delays.

**Tests.** `encoders_with_other_lip_sync_are_lined_up_by_their_pictures`. In `other_lip_sync_skips_eight_seconds.py`, viewers now skip 1.4 and 1.2 s, and 1.3 s in the control.

**Cost.** The change goes by the pictures, so sound can repeat by as much as the two differ. Beyond 1 s, viewers still skip 8 s.

**Undone,** with its unit test. The ninth outside check found that it lost recorded sound. If the second encoder's sound was 900 ms earlier, a join of two folders lacked 1.0 s of it, and a change to a backup 1.3 s. If it was later, viewers heard 0.5 s twice. The lining up gave the pictures' delay alone, and sound was cut by that too.

Lost sound is worse than a skip, so the skip is a known issue again. A whole fix must give the skew as well: record from that much earlier, and play from that much later. `other_lip_sync_cuts_recorded_sound.py` guards against the loss. The attempt is commit `b041603f`.
