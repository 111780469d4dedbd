# 1214. Slow joins in a new swarm

**How it showed.** About one real browser in ten waited 7 to 11 s to start in a swarm that had just begun. Most of those uploaded nothing.

**The cause, in the simulator.** Twelve apps with twice the stream's rate and three browsers came within 1.5 s, to an origin with four times that rate. One browser had a fifth of the rate.
For its first 6 s, a viewer's claim [counts for more in the safety margin](215-trust.md#the-first-seconds-before-anyone-can-report). In a new swarm all claims are that young, so whoever uploads little is queued.

| `admission.untried_doubt` | That browser's wait over twelve seeds, s: median | Longest |
|---|---|---|
| 6, as now | 3.4 | 8.2 |
| 2 | 2.2 | 3.4 |
| 0 | 2.3 | 3.4 |

**It stays.** That margin keeps a few black holes from opening a swarm to a weak crowd. The [quicker cutoff](1211-two-triggers-for-the-cutoff.md) may allow 2, but showing that takes some hundreds of seeds of `few-holes.toml`, which we have not run.
