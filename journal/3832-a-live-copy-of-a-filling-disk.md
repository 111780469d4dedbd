# 3832. A live copy of a filling disk fails `verify`

**Found by** the tenth outside check. The log began with a run that could not be trimmed, so a filling disk made a hole in it. A copy that was taken meanwhile lacked no video, but `verify` said that files were missing.

**Cause.** `log/trim.rs` renames the hole's note at each deletion, so a copy that has listed the folder misses it.

| Option | Judgement |
|---|---|
| Keep each earlier note | Not built. Segments that go after the listing are still unexplained, and each note takes an inode of a full disk. |
| A note that gives only the hole's start | Not built. `verify` would pass any loss right after the hole, even of a run that only the log has. |
| Pass any missing segment whose cover and input are there | Not built. `verify` would no longer fail a log that has lost a file on a disk with room. |
| The same, once the origin has left `covered.trimmed` | **Chosen.** That note never changes, and is made before the first trimming: at three quarters of `--retain`, or when the input is first read back for it. |

**Cost.** From then on, `verify` takes the loss of a covered segment for trimming. An export lacks nothing by that. A copy that lasts from before the note until after the first trimming still fails.

**Test.** `recording/live_copy_of_a_filling_disk_fails_verify.py`.
