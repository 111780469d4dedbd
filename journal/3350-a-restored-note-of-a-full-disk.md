# 3350. A restored note of a full disk deleted later matches

**Found by** the seventh outside check. A backup that is only ever added to kept `log/N.short` from a day when the disk was full. Restored to a disk with little room, the origin deleted 350 of a later match's 400 pictures as it started.

**The cause.** The note had a beginning and no end, so it spoke for segments that were written long after it.

**The fix.** It now names a range, and is renamed as the log grows. It counts only if it ends at the log's newest segment. When there is room again it becomes an empty range, which outranks an older note of the same end, since the recording goes on in that segment.

| Rejected | Why |
|---|---|
| No note | Each restart on a full disk would keep two more segments, until the log had no room. |
| Doubting a note with many segments after it | A short match would still go. |

**The cost.** A note of 0.5, or a kill within half a second of a new segment, leaves up to three segments that need not have been kept.

**Tests.** `a_restored_note_of_a_full_disk_costs_nothing_that_was_recorded_after_it`, `restored_note_of_a_full_disk_deletes_a_later_match.py`.
