# 3832. A live copy of a filling disk fails `verify`

**Found by** the tenth outside check, and **not fixed.** The log began with a run that could not be trimmed, so a filling disk made a hole in it. A copy that was taken meanwhile lacked no video, but `verify` said that files were missing.

**Cause.** `log/trim.rs` renames the hole's note at each deletion, so a copy that has listed the folder misses it.

| Option | Judgement |
|---|---|
| Keep each earlier note | Not built. Segments that go after the listing are still unexplained, and each note takes an inode of a full disk. |
| A note that gives only the hole's start | Not built. `verify` would pass any loss right after the hole, even of a run that only the log has. |

**Test.** `recording/live_copy_of_a_filling_disk_fails_verify.py`, which is marked.
