# 1131. A swarm for each tracker

## The problem

A tracker names only its own viewers as parents, so each tracker's viewers form a swarm of their own. Each needs seeding, and each must judge its room by a part of the origin's upload.
A club with a cap of four copies cannot seed three swarms.

## Options

| Option | Verdict |
|---|---|
| Trackers exchange samples of their viewers, so that there is one swarm | Signals and punches would have to cross between trackers, and so would admission's sums. Not built. |
| **The list's weights open only as many trackers as the cap can seed** | Built |

One is opened for each 25 copies of the cap before anyone comes, since a crowd arrives faster than a cached list changes. Below that, the audience opens one for each 2,000 viewers, down to 8 copies each.
A tracker that has the audience stays open, so one that restarts comes back as a spare.

Each swarm keeps the origin's lanes that its admission counts on. The rest goes by the list's weights, by audience, and to any swarm with a queue. Relays' upload is divided by audience. The deepest of the trackers' cutoffs is signed.

## Figures

All are simulated, with 5% loss. `on_time` was at least 0.9999 in every run.

| Scenario | Figure | With trackers | Control |
|---|---|---|---|
| `extra/club-trackers`: 30 viewers, 4 copies, 3 trackers; 16 seeds | `served`: mean, and worst | 0.952, 0.790 | 0.955, 0.809 with none. The mean difference has a standard error of 0.003. |
| `extra/four-swarms`: 4 open trackers, one lost, more viewers than room; 2 seeds | `served` | 0.671, 0.683 | 0.670, 0.690 with none, and no fault |
| | Early viewers' `join_s.p99` | 2.5, 2.7 s | 2.5, 2.2 s |
| `extra/blackout-300`; 2 seeds | `served` | 0.9992, 0.9989 | 0.9993, 0.9989 before the change |
| | Latecomers' `join_s.p99` | 2.4, 1.9 s | 3.0, 2.9 s |
| | Everyone's | 5.9, 8.2 s | 4.2, 8.0 s |
| `blackout`: 4,500 viewers; seed 1 | `served`; latecomers' `join_s.p99` | 0.9993; 2.5 s | Not run |

What two rules gain by themselves, in `four-swarms`:

| Rule | With | Without |
|---|---|---|
| The origin seeds 3.5 copies for each swarm, and not in all | Early `join_s.p99` 2.5 and 2.7 s | 3.5 and 3.4 s |
| A lost tracker's lanes are kept for up to 10 s, until its viewers have come to others | `served` 0.667 and 0.686 | 0.667 and 0.685 |

I expected the second to matter, and it did not: apps move in about two seconds. It stays for browsers, which take longer, but no run shows that it is needed.

## What is left

- Browsers that have stopped announcing do not move when their tracker dies, so the dashboard loses them, as it does when a lone origin restarts.
- A prefix has a vote in each tracker's survey, and a share of each tracker's slots.
