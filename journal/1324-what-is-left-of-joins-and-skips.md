# 1324. What is left of slow joins and skips

All figures are simulated, at `1f34c61d`.

## The soak

A crowd harmed earlier viewers on 3 of 250 fresh seeds from 15,000,000. Before [1322](1322-no-wait-while-viewers-lag.md) it was 2 of 160 others. **That is no gain, and the aim of 0.5% is not met.**
They played 0.986 on seed 15000078, 0.985 on 15000220, and 0.932 on 15000148. In that last one uplinks fall under a stream that swings widely, and three draws give 0.94 with or without our changes. We have not traced these three.

## Joins

We cut `tabs.toml` to the first 25 s of its rush, at the same rate and cap, on one seed. The median delay was 2.0 s.

| Those who came | Join p50, s | p99 |
|---|---|---|
| In its first 10 s | 2.85 | 8.1 |
| In the next 15 s | 2.0 | 5.2 |

The aim is 1.5 and 4.5 s. On average 1.3 s goes on reaching the tracker and opening a first link, before any video could come.
Of the slowest, some came in the rush's first seconds, and replaced a dozen parents before they could start. One with a line of 55 Mbit/s found it saturated half a second after its first parent spoke, and stayed out for 10 s.

A small cut of `final-tabs.toml`, with 2,600 joins, had none over 11 s among those who started. It lasts only 72 s, so it could not show a wait of 85 s, which stays untraced.

## A trial that crowds out

[Its stalls](1117-thirty-seeds-for-a-trial.md) are 0.0325 over thirty seeds, where 0.034 is allowed. Smoothing is not why they rose: with it off, three seeds gave the same figures. We have not found the cause.

## Known issues that smoothing has not cured

| Scenario | Runs that missed | The worst |
|---|---|---|
| `undeclared_still_picture_cheapens_leases.toml` | 1 of 24 | 0.979 |
| `strict_nat_after_a_cut.toml` | 1 of 14 | 0.945 |
| The twelve swarms that step down together | 1 of 36 | 0.980 |

On an earlier build, each issue's own scenario had passed ten seeds of ten. So ten seeds do not show that such a fault has gone.
