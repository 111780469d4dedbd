# 1640. What got worse since 0.4, and what we tried

We ran twelve of the given scenarios at full size, at `38fea0c7`. [The results](../docs/results/README.md) have them all. Everything here is simulated and rounded to the nearest, and **nothing here is fixed.**

| Scenario | Expectation | 0.4 | Now, by seed |
|---|---|---|---|
| `league` | `stalled` at most 0.002 | 0.0015 | 0.0032, 0.0027, 0.0029 |
| | Median join at most 1 s | 0.99 | 1.03, 1.04, 1.06 |
| | `served` at least 0.999 | 0.9995 | 0.9992, 0.9995, 0.9989 |
| `league-tight` | `stalled` at most 0.002 | 0.0012, 0.0008 | 0.00205, 0.0019, 0.0022 |
| | `served` at least 0.998 | 0.9997, 0.9998 | 0.9987, 0.9968, 0.9980 |

We ran 0.4 again for this. On seed 1 its `league` has an `offload` of 0.446 and its `league-faults` serves 0.927, where [1303](1303-the-edge-sends-the-rest.md) quotes 0.476 and 0.945. Those may be of another seed.

## `league`: thin downlinks

On seed 2, 23 of the 25 slowest to join had under 20 Mbit/s, and so had 19 of the 21 who missed most. Each starts on the 8 Mbit/s rendition, where the edge's past and the swarm's present fill its line,
and some then step down twice. Where most lines are thin, 0.4 does nearly as badly. So we think that it escaped by accident: its full swarm sent newcomers to a low rendition, and kept them there.

We tuned on 80 of `league`'s viewers for 62 s, with no faults, and a median downlink of 12 Mbit/s. These are means. Each row below the fourth also has the headroom of 1.5.

| | Seeds | `served` | `stalled` | `quality` | Join p99, s |
|---|---|---|---|---|---|
| 0.4 | 4 | 0.9864 | 0.0190 | 0.583 | 7.3 |
| Now | 4 | 0.9877 | 0.0230 | 0.635 | 8.6 |
| A line must carry a rendition 1.8 times over, not 1.25 | 4 | 0.9932 | 0.0176 | 0.614 | 7.9 |
| 1.5 times | 4; 8 | 0.9918; 0.9899 | 0.0185; 0.0188 | 0.628; 0.640 | 7.4; 7.4 |
| The first object is fetched alone | 4 | 0.9898 | 0.0273 | 0.591 | 9.6 |
| One more fetch at a time | 4 | 0.9904 | 0.0200 | 0.617 | 9.2 |
| A newcomer on a full line steps down after 1.5 s, not 3 | 8 | 0.9914 | 0.0164 | 0.643 | 7.8 |
| It drops the old rendition at once | 4 | 0.9896 | 0.0152 | 0.628 | 6.2 |
| A slow first fetch counts even when it has parents | 8 | 0.9923 | 0.0174 | 0.608 | 6.8 |
| The last two together | 8 | 0.9928 | 0.0144 | 0.608 | 6.3 |

**Our wrong guess** was that the headroom of 1.5 would carry over. At full size, on seed 1, `league` still stalled for 0.0032, and its join p99 went from 5.4 s to 5.5.
`league-tight` stalled for 0.0019, but lost 0.012 of `quality` and shed a viewer. So it stays on the branch `edge-headroom`, where its unit test has not been run.
The other rows are on the branch `thin-line-trials`. The last is the one to try next at full size.

## `league-tight`: a rush waits for recalled leases

Mobile phones come within 15 s and have only the edge. Some wait for 23 s. We printed the leases of a run at a quarter of the size.
As the rush began, higher renditions were still being granted and recalled by turns. The lowest was refused after nearly all of those had gone, since what a lease allowed stays in the budget's windows for ten seconds more.
0.4 left 56% of the budget idle, which covered that.

| A quarter of the size, at half the rates: means of two seeds | `served` | `quality` | Join p99, s |
|---|---|---|---|
| 0.4 | 0.9990 | 0.511 | 5.1 |
| Now | 0.9962 | 0.627 | 9.7 |
| Higher renditions may fill 0.75 of the budget, not 0.82 | 0.9972 | 0.620 | 7.9 |
| The headroom of 1.5 | 0.9984 | 0.625 | 7.4 |
| That, with a share of 0.7 and a lease's gain of 1.08 | 0.9980 | 0.609 | 6.9 |
| That headroom, and repairs count against the share | 0.9971 | 0.630 | 8.6 |
| That headroom, and repairs of a higher rendition stop at 0.8 | 0.9983 | 0.624 | 7.4 |

None gets back to 0.4, and two seeds cannot rank them.

## `short`

It serves 0.977, with a join p99 of 45 s, and so misses two expectations that 0.3 met on this seed. We took that for a new fault, until 0.4 gave 0.962 and 63 s.
Nearly all of its loss is newcomers' wait, beside 1.6 Gbit/s of unused upload. A tenth of it, for 170 s, serves 0.996, so it needs its size. It is not traced.

## `league-faults`

Its `quality` fell from 0.768 to 0.716. It counts only what was played, and mobile phones now play 0.98 of the time at a quality of 0.42, where they played 0.53 at 0.67. That is only a part: four of the other six groups lost quality too.
[1305](1305-the-budget-after-a-lost-server.md) says why the budget is short there, and why `served` stays under 0.995. On seed 3 it is only 0.942, which we have not traced.
For `league`'s `offload` see [1303](1303-the-edge-sends-the-rest.md), and for `league-tight`'s `quality`, [1304](1304-a-budget-that-binds.md).
