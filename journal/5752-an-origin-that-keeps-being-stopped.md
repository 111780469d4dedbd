# 5752. An origin that keeps being stopped

**The problem.** With half of its time stolen, an origin [sent 53% of its cap](5500-the-final-at-full-size.md#run-4-where-the-time-went), and its swarms fell behind.

**Wrong guess.** We blamed the estimate of the uplink. But the `hostile` rig, which has no queues, shows the same if the origin is stopped and run by turns. There were two causes.

1. The pacer made up for 25 ms of lateness, and after more than that for only 10. The cap allows a burst of 20 ms, and the origin now uses 19 of them after any stop.
2. The rest is lost, but the origin went on booking its whole cap, so its pushes queued. It now measures the time that it loses with packets waiting. If that is over a tenth, it plans for so much less.

These are 40 viewers over 20 s, on virtual time and one seed, with a cap of 6 Mbit/s. Each cell has the share of the cap sent, generations played, and the mean delay at the end.

| Viewers' upload | Stops of | Before | With 1 | With both |
|---|---|---|---|---|
| 4 Mbit/s | None | 0.66, 5,623, 0.5 s | The same | The same |
| | 30 ms | 0.59, 5,092, 2.5 s | 0.66, 5,613, 0.6 s | 0.58, 5,613, 0.6 s |
| | 50 ms | 0.54, 4,981, 2.8 s | 0.62, 5,372, 1.5 s | 0.51, 5,609, 0.6 s |
| | 100 ms | 0.50, 4,694, 3.9 s | 0.54, 4,969, 2.9 s | 0.47, 5,572, 0.7 s |
| 0.6 Mbit/s | None | 0.80, 1,093, 1.6 s | The same | The same |
| | 30 ms | 0.59, 710, 6.8 s | 0.73, 1,035, 2.6 s | 0.72, **955**, 1.9 s |
| | 50 ms | 0.54, 572, 7.2 s | 0.63, 807, 5.5 s | 0.62, 856, 2.6 s |
| | 100 ms | 0.50, 520, 7.1 s | 0.54, 529, 6.7 s | 0.52, 576, 4.9 s |
| None | None | 0.76, 576, 1.4 s | The same | The same |
| | 30 ms | 0.59, 381, 7.2 s | 0.73, 560, 1.9 s | 0.72, 573, 1.5 s |
| | 50 ms | 0.54, 312, 7.2 s | 0.63, 442, 6.2 s | 0.59, 478, 1.5 s |
| | 100 ms | 0.50, 222, 4.5 s | 0.54, 275, 7.2 s | 0.55, 457, 1.7 s |

The second change costs a viewer its place in one row. None of this was measured on real processes.

## What stands in the way

The cap is a token bucket, whose burst and rate together must fit in any second. So a longer burst costs rate at all times.
A sliding window would let an origin make up all of a stop. It would be needed in the pacer, the connection layer and the socket alike, and would have to allow for a process that is stopped between counting a burst and sending it. That was not built.
