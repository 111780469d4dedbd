# 1022. Resuming a file

**How it showed.** An origin that played a file was killed and started again. It began the file again, and 268 of a viewer's 600 pictures were repeats.

**The fix.** Before a file's first part is signed, the wall clock's time is made durable in `schedule`, with the file's length and the time of its last change.
A later run goes on from the time that has passed since. The record is deleted when the input ends, so a broadcast that has ended can be played again.

| Option | Why not |
|---|---|
| Go on from the last part that was sent | It needs a write for each part, and the file would fall behind a standby's copy. |
| Write the record at the start of the process | A start that fails on a port in use would begin the schedule. |
| Begin again if the schedule has passed the end | Viewers who are still waiting would see it twice. |
| Have ffmpeg seek when it only copies | It begins at the keyframe before, which has been played. An ffmpeg that replaced a failed one did that too. |

**The cost.** Without a ladder, the file is read up to the position and discarded, so a restart takes longer late in a large file. A rehearsal that was cut short resumes too, and the origin says how to begin afresh.

**What is left.** A wall clock that is set back between two runs repeats that much.

**The tests** are in `crates/server/src/ingest/schedule.rs`. The case is `media/restart_replays_a_file.py`.
