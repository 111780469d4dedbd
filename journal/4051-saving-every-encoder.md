# 4051. Saving every encoder

**The problem.** An encoder in reserve was saved only while it might have the only copy. That guess had been tuned four times, and two losses were still listed: [a lead of under 1 s](3871-an-encoder-a-little-ahead.md), and [a look-back that did not fit in memory](3940-a-look-back-at-a-high-rate.md).

**The design.** Each connection is saved from its first byte, whenever it is not on air. The guess now only orders what `--retain` deletes, where the oldest video would go in any case.

| Choice | Why |
|---|---|
| A folder of their own | Retention deletes whole segments. Among the input's records, a reserve could go only with the match. |
| A queue and a thread of their own | Three reserves would otherwise take three quarters of the 128 MB that waits for a slow disk. |
| A segment is marked as *spare*, and not a hole as a hole | An origin that is killed marks nothing, and its last seconds are just where a reserve may be ahead. |
| A displaced encoder is saved from its last keyframe | It is cut off within a group, whose rest could not be decoded by itself. That is all that is left of the look-back. |

**Tried and taken out.** A full disk first deleted spare reserves as its last step before recording stops, since a backup now halves the time that a disk lasts. But a reserve is no copy byte for byte, and it has the match if the main encoder sends a slate. Nothing but a true copy goes without `--retain`. The forecast counts reserves, so `disk_filling` still comes an hour ahead.

**The cost** is 2.7 GB an hour for a backup of 6 Mbit/s, and two more syncs a second. We had expected less code. The guess took about 190 lines with it, but the second writer and the retention need more than that.

**Tests.** `all_that_either_encoder_delivers_is_saved_whatever_the_fault_and_its_delay` and its neighbours, and the last two in `log/space/tests.rs`.
