# 5054. The targets of terms, measured

[4500](4500-terms.md#results) left three unmeasured or missed. All were run after [5050](5050-a-new-term-stands.md), on a machine with three to four times as much work as cores.

## Real browsers

Two tabs with peers and one on HTTP behind nginx watched for 40 s, and the origin's link then went dead. The test is in the commit "Measure real browsers through a takeover", which was reverted because it has not been run with cards.

| Run | Generations skipped | Longest still of each tab, ms | Of the one on HTTP |
|---|---|---|---|
| 1 | 0 | Under 150 | Under 150 |
| 2 | 0 | 550, 600 | Under 150 |
| 3 | 0 | 749, 714 | Under 150 |
| 4 | 0 | 955, 964 | Under 150 |
| 5 | 0 | 699, 526 | Under 150 |

So no frame is lost, and the target of 0.5 s is missed. In the last two runs the tabs had 0.5 s in hand, and had not stood still before the cut. The one on HTTP had 1.8 s. Where the time goes was not traced.

## Simulated stills

These are 300 viewers on four continents with 5% loss. Nobody lost a frame, and the 90th percentile was at most 0.16 s.

| Audience | Worst viewer's still, by seed | The same with no fault |
|---|---|---|
| Apps | 1.06, 1.05, 0.63 s | 0.19, 0.49, 0.43 s |
| Browsers | 0.52, 0.72 s | Not run |

That is less than 4500 found, but nothing was changed to make it so. One to seven apps stood still for over 0.5 s. A standby grants no lanes, so its children must hear of the term and book before anything is pushed. Booking ahead would save a round trip, and has not been tried.

## Drawn takeovers

Only 2,100 of the 10,000 were run. None repeated or reissued anything. In seeds 799 and 2014 the viewer on HTTP was not playing at the end. In the first, three requests to renew its lease were lost in a row, 13 s after the takeover.

## Against release 0.6

Six paired sets that have a standby or a restart were run on three seeds. Five are level. In `uplinks_fall_behind_a_weak_crowd` the median join is 0.42 s later, where 0.3 is allowed, and it was 1.1 s later on 12 other seeds before [5052](5052-what-the-copy-is-sure-of.md). Its `offload` is 0.022 lower, which is about the copy's bytes.

## What the log has not replaced

Nothing was deleted, since each part still has a case that the log does not cover. This is from reading the code.

| Code | Still needed for |
|---|---|
| Names and sizes of frames, and a file's place | Unlike encoders, and a standby whose log is too old to go on from |
| Ties by clock | Every new epoch, as after a restart. The edge's objects and the archive read them too. |
