# 2758. Two syncs at a new segment

**Found by** the audit's `ailing`. In two runs of three, a disk whose syncs take 0.7 s brought a takeover at 42 s, and viewers played 90 and 93% meanwhile.

**Cause.** The log began a segment just then. A commit that straddled the two synced both, so video waited 2.1 s, and a standby bears 1.75.

**Fix.** A commit that does not fit goes wholly into the new segment, and the old one, which is synced already, is not synced again. A more patient standby would have been slower at every hung disk.

**Test.** `a_commit_waits_for_one_sync_of_data_even_if_it_begins_a_segment`.

**Left.** The folder is still synced for the new name. The audit does not slow that, but a real disk would.
