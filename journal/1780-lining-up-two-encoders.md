# 1780. A change of encoder repeated video

**Found by** the outside check of 0.5.0, D1, and known issue 1671. A backup with 3 s more delay repeated 62 pictures, and the return from one up to 0.44 s.

**The cause.** The cut went by arrival.

**The fix.** Each connection has a timeline. Two are lined up by a shared keyframe, or by the sizes of their frames. While another waits to take over, the one on air is held back to what that has passed, and ends just before its keyframe.

| Where nothing lines them up | Verdict |
|---|---|
| Take them for level | Repeats any difference |
| Begin 8 s later | Loses that from the recording |
| **Record from the level point, and play from 8 s later** | Viewers skip 8 s, and an export may repeat the difference |

Only the last was built. Matching the ends of the two streams was tried and dropped, since one damaged last picture would defeat it.

**The tests** are `ingest/encoders/tests.rs` and `backup_with_more_delay_repeats_video.py`.
