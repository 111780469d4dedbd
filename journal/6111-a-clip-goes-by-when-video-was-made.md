# 6111. A clip goes by when its video was made

**Problem.** `export --from DATE` said that nothing was recorded at a time that the whole export had.

**Cause.** Groups were [dated as they were made](6102-arrivals-do-not-date-a-backlog.md) only in a folder that had one feed in two sessions. Any other backlog kept its date of arrival, such as what a backup had held in reserve, or what a stalled link delivered at once. The first guess was that `send` had caused it.

| Option | Judgement |
|---|---|
| Date every folder so before the join | Not built. The join compares arrivals, and every rule of it would have had to be checked again. |
| **Have the clip use the dates by which gaps are measured** | Chosen. The join stays as it is. |

A backup's backlog goes back in time, so a clip now goes on until its last date too, and not only for its length.

Comparing clips showed a second cause. If the first folder had only a stream that came all at once, the join took its lateness for a difference of clocks, and moved the whole match by 5 s. Such a stream now takes its dates from its copy first.

**Result.** Of 706 clips at drawn dates from runs with faults, 56 lacked the picture that was due in their middle, and now 28 do. The old program missed each of those 28 too.

**What is left.** They are of seven runs. Most seem to have an encoder that was itself late, or a connection that came only after its end, which [a warning names](6102-arrivals-do-not-date-a-backlog.md). They were not traced one by one. In one folder, the join took one feed's lasting delay for a difference of clocks, which [has its own entry](6113-a-stall-shows-in-its-own-folder.md).
