# 7160. A whole replay was called incomplete

**Found by** a tester's check of 76f325f3, which brought it in with [7107](7107-short-replays.md).

**How it showed.** Two folders were level. One server was lost and the other restarted, and from then on its replay had no end and said `is_incomplete`. That took an SRT encoder that was killed, an encoder that hung, or one that ran slow. Release 0.7.0 gave all three as finished.

**Cause.** The signed date of the log's last video was held against the other server's last time on air, which goes by the wall clock. The last frames of a silent encoder are published only when it is dropped, and a slow one's dates fall behind.

**Fix.** A bill notes the signed date of its newest video, as `video_until`, and the log is held against that.

**Tests.** `serve/whole_replay_is_called_incomplete.py`, and `video_that_is_published_late_is_noted_by_its_signed_date`.

**It costs** one optional field in the bill. What an earlier release recorded has none, so only the copy can show that a server lacks the end of such a match.
