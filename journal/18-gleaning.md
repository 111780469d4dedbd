# Gleaning: finishing a generation that nobody nearby holds

**The problem.** The slowest joins were all in a storm's first seconds, and we had put that down to a lack
of upload. Timing each step of each join said otherwise. With 300 viewers arriving in 12 s, the first 46
had their lanes after 2 s, and played after 6 s, while the swarm used a fifth to two thirds of its upload.

Counting the holders of each generation showed what they waited for:

| Holders after | 1 s | 2 s | 3 s | 4 s | 5 s | 6 s |
|---|---|---|---|---|---|---|
| The keyframe at 2.0 s | 0 | 1 | 2 | 6 | 10 | 31 |
| A generation at 3.0 s | 19 | 68 | 73 | 76 | 76 | 76 |

The keyframe went out before the newcomers had met each other. Two dozen of them held a few packets each,
together several times what it takes. But a viewer would ask for a part only if both ends had half of
the generation and no supplier had it all, and the origin had it all, with no room to send it.

## The design

A generation that has not grown for 0.45 s is **gleaned**: every supplier is asked for four packets of
whatever it has, and gives them if it has as many. Those that decline, or send nothing new, are left alone
for a while, which doubles when nobody can help. This replaces the sideways repair of
[entry 10](10-scheduling.md), whose case is now one of its own.

All figures are simulated. `bootstrap.toml` is in `scenarios/studies/`; each row is the mean of 12 seeds.

| | Join p90 / p99, s | Worst p99 | Stalled | Wasted |
|---|---|---|---|---|
| Before | 3.28 / 4.99 | 8.3 | 1.16% | 3.2% |
| **Only the next 2 generations to be played** | 2.68 / 3.89 | 5.5 | 0.94% | 3.4% |
| The next 4 | 2.76 / 4.05 | 5.4 | 0.88% | 3.6% |
| The next 8 | 2.81 / 4.11 | 5.2 | 0.80% | 3.6% |
| The next 4, after 0.3 s | 2.76 / 4.36 | 5.9 | 0.85% | 4.3% |
| The next 4, three packets at a time | 2.82 / 4.24 | 6.9 | 0.87% | 3.4% |

In the rehearsal's first 75 s the slowest 1% went from 4.19 to 3.67 s (three seeds). `club.toml` did not gain:
its slowest joins are viewers for whom there is no upload yet.

Gleaning few generations matters, because it goes ahead of pushes, and a supplier takes many declined
requests for a hog's.

## What was not built

Suppliers could announce the parts that they hold, which would save the declined requests. But that is a
rank for each of a dozen generations in every packet's head, all the time, for the sake of a few seconds.
