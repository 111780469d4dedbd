# 6100. The log ran ahead of its cover

**Problem.** With a file piped at full speed to a disk of 32 MB, recording stopped with log left that could have been trimmed, in one run of 24. In another run the origin never said that it had stopped.

**Causes.** The log is trimmed only where a cover says that its input is saved. Such a disk has 4 MB between the start of trimming and the end of recording. Two things let up to 10 MB of log, which is the recorder's backlog, go uncovered.

- A batch was noted once, with the segment that was open before it. So its cover came only with the next batch.
- The pipe waited for the input's writer, but the log did not. It could write a whole backlog while that writer slept for 20 ms.

| Option | Judgement |
|---|---|
| Note a batch after it is written | Not built. The disk can fill within the batch. |
| Count log that awaits its cover as free | Not built. The disk still runs out, and the input's write fails. |
| Have the log always wait for its cover | Not built. A writer that hangs would stop a live broadcast. |
| **Note each generation, and have the log wait only while its input is a pipe that waits too** | Chosen. Both lead the writer by a 32nd of the disk at most. One count in the queue replaces three in the writer. |

The notice was lost because it travelled through the input, which is dropped when the pipe ends, while the writer goes on until the log closes. The recorder now tells the disk's news, and the last of it after the log has closed.

**Tests.** `one_large_batch_is_trimmed_while_the_log_is_still_open`, `so_does_its_log_but_that_of_live_input_never_waits` and `an_origin_says_that_recording_has_stopped_though_its_input_has_ended_by_then`.
