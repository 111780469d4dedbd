# 5301. Room for joins on a small origin

**The problem.** In `phones`, ten browsers a second join a ladder of four under a cap of 5 Mbit/s. Most waited 20 s beside idle upload, and `served` was 0.69 to 0.84. All figures here are simulated, with browsers that join by signals.

Those joins need about 1.5 Mbit/s, and a trace of the ledger showed them 0.5 to 1.3. Two things took the rest.

- **Members kept their sockets.** A browser with a socket asks the tracker for each new parent, and not its neighbours. The panel stopped that only beyond 1,000 browsers, and counted 65 of 444, since it left out those beyond a prefix's limit.
- **A few viewers of a middle rendition took 2.7 Mbit/s.** Five who uploaded nothing had been turned away from the best. They lived on the origin's lanes, which then counted as essential. We had not expected that.

| On seed 2 | `served` | Phones' median join, s |
|---|---|---|
| Before | 0.67 | 27 |
| Members stop while the tracker is half loaded, and joins are sure of 22% | 0.92 | 5.0 |
| The same, and no newcomer is queued for that load | 0.95 | 4.5 |
| The same as the second, and newcomers stop announcing too | 0.91 | 6.2 |
| The same as the second, with announcements ten times dearer | 0.90 | 7.5 |
| Members stop, and joins are sure of 30% | 0.990 | 3.3 |
| Sockets are limited by what joins can have, and an edge stands for half a copy of each rendition | 0.82 | 18 |
| Sockets are so limited, and joins have up to 30% from renditions that have a lower one | 0.992 | 3.3 |
| **The same with 35%** (this run also queued nobody for load, which alone had cost 0.01) | 0.998 | 2.9 |

The second row also has the two changes to the loads that [5303](5303-a-swarm-to-step-down-to.md) rejects.

**What was chosen.**

- Every browser is counted. The panel has one seat for each 14 kbit/s that joins can have, from 64 to 1,000. A rule by load would have silenced a school of thirty whenever a stranger flooded its tracker.
- Joins are sure of up to 35% of the cap, but only from what leaves the lowest rendition all that is essential, and each other one and a half copies. So they may cost a watcher a step down, and take nothing from a broadcast with one rendition.

**What failed.** Letting an edge stand for a copy lowered the best swarm's claim, while the middle ones kept theirs. It was left with 584 kbit/s for 236 viewers.

| Seeds that were not tuned on | 11 | 12 | 13 | Expected |
|---|---|---|---|---|
| `served` | 0.989 | 0.999 | 0.999 | 0.98 |
| `on_time` | 0.9995 | 1.0000 | 1.0000 | 0.995 |
| Phones' median join, s | 2.6 | 2.8 | 2.4 | 3 |
| Join p99, s | **21** | 7.2 | 7.4 | 12 |
| Latecomers' `served` | **0.71** | 1.00 | 1.00 | 0.98 |
| Latecomers' median join, s | **5.2** | 0.7 | 0.7 | 3 |
| `quality` | **0.59** | 0.96 | 0.98 | |

**Left.** On seed 11 the best swarm fell behind at 34 s, and most of it stepped down. The latecomers then came among its returns. We did not trace whether joins had taken too much of its seeding.
