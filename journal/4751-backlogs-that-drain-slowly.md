# 4751. Backlogs that drain slowly

**The problem.** A backlog shows only by gaining on our clock, and we waited for 0.5 s of gain before we believed that. Until then it was played late, [after a freeze](1020-dating-by-timestamps.md#what-is-left) and [at a source's start](4050-a-backlog-at-the-start.md).

**The principle.** The threshold was high because a mistake was dear: dates then stood still for 2 s. So doubt is now cheap, begins at once, and ends by itself.

| When | Doubt begins | What a mistake costs |
|---|---|---|
| In mid-stream | Three readings have each beaten the best before them, by 10 ms in all | Dates stand still for 0.3 s, and a viewer who joins just then starts at the next keyframe |
| At the start of a source with sound | It has gained 2% and 10 ms while it is waited for. No clock of sound runs that fast. | Its first picture waits 0.4 s more |
| A viewer's first reading of the origin's clock | Its own wall clock is over 6 s ahead of the signed date | It starts at the next keyframe, and not at the last |

The third is for an encoder that was frozen with the origin, so that no timestamp shows anything. The viewer's wall clock still dates nothing, and a wrong one can only make it wait.

## Measured

All is on simulated time.

| Played late, by the worst of seven viewers, after a freeze of 20 s | Before | Telling viewers of a leap at once | Also holding dates, chosen |
|---|---|---|---|
| A backlog at 1.1 times real time | | 6.2 s | None |
| 1.2 times | 2.5 s | 2.5 s | None |
| 1.5 times | 0.7 s | 0.7 s | None |

We had guessed that a leap alone would do. But a viewer distrusts only what is dated before its own reading, and the backlog went on getting later dates.

An hour of a healthy feed raises no doubt with 5 ms of jitter, at most 5 with 35 ms, and at most 30 with 150 ms.
At a source's start, nothing is let through of a backlog at 1.05 times with no jitter, or at 1.15 with 20 ms and sound in runs of 0.32 s. A level source with up to 35 ms of jitter waits under a second.

| Not built | Why |
|---|---|
| Taking trackers' or viewers' word that the origin's clock has lost time | The first newcomer may be the first whom it hears. A stranger could also make it skip for everyone. |
| No newcomer ever plays what is dated before its reading | Every start would wait for a keyframe, for the sake of a frozen machine. |
| A longer wait at each source's start | It lowers the rate that is caught only in proportion, and every return of an encoder stands still for as long. |

## What is left

- A backlog that gains less than a healthy source's jitter while it is waited for. In those 0.4 s it brings the same bytes at the same times as one whose first frames were a little late. Any finite wait has such a rate.
- In mid-stream, one that gains under 2%, as a clock that runs fast does.
- An origin and an encoder that were frozen together, and a newcomer whose wall clock is behind by as much. Every clock then reads as if the broadcast had begun later, and had never stopped.
