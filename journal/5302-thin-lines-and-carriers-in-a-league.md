# 5302. Thin lines and carriers in a league

All figures here are simulated, on the leagues cut down to 150 viewers at half the rates, for 135 s.

## Thin lines

A thin line used to take the edge's past and the swarm's present together, and later tried better renditions by carrying two. Those lines had most of `league`'s stalls and slow joins.

- A newcomer that uploads under a third of a stream begins on the edge, if that has room. It books lanes once fetches have come at twice the bitrate, or at once if the edge fails.
- A line that has been full tries no rendition that fetches have not shown room for, 1.45 times over. That lapses after 160 s, since a viewer in a swarm may fetch nothing by which to learn that its line has mended.

| `league`, mean of seeds 1 to 3 | `stalled` | Join p99, s | `quality` | `offload` |
|---|---|---|---|---|
| Before | 0.0040 | 5.5 | 0.915 | 0.373 |
| With both | 0.0034 | 3.7 | 0.915 | 0.374 |

That run had two more rules: such a viewer did not book lanes when its fetches were slow, and no newcomer climbed for 2.5 s.
With them `league-faults` served 0.989 at a `quality` of 0.68, on seeds 21 and 22, and without them 0.994 at 0.74. So both were dropped.

## Phones behind a carrier

In `league-faults` and `league-tight`, phones waited 10 to 20 s for the lowest rendition. We guessed at the tracker's step and at the takeover, and then printed each refusal.
Nearly all were for the prefix's share. A prefix had to leave twice its own use free, which it never can in the last eighth of a budget. Yet that part is kept for the lowest rendition.

A viewer with no other path now needs to leave only a fifth of that for the lowest. Its prefix is still held to a third of the whole.

| | Phones' `served` | Join p99, s |
|---|---|---|
| `league-tight`, seeds 1 and 2: before | 0.977 | 12.8 |
| With the rules for thin lines alone | 0.962 | 12.8 |
| **With this too, and [5303](5303-a-swarm-to-step-down-to.md)** | 0.999 | 5.2 |
| `league-faults`, seed 21: before | 0.982 | 11.0 |
| With no limit on prefixes at all | 0.963 | 16.3 |
| **With all of these,** on seeds 21 and 22 | 0.997 | 8.4 |

## Quality is still short

A lease counts as 1.39 streams. That is its price of 1.05, times 1.15 for its gain and its burst in ten seconds, times 1.12 for HTTP, times 1.025 for the windows' step. A holder may really draw each of those, so none was cut.
Better renditions stop at 0.82 of the budget, and climbing at 0.9 of that. In `league-faults` half of what was free is also left to the dead origin, and the edge then peaks at 0.32.

Raising those shares to 0.88 and 0.95 took `league-tight`'s peak from 0.62 to 0.71. It gave no more quality, 0.534 against 0.535, and a join p99 of 6.9 s against 5.2. Before the change for carriers it gave 0.012 more. It was not kept.

## On seeds that were not tuned on

These are seeds 11 to 13 of the cut-down leagues. The goals are for the full size, which was not run, and where `offload` and `quality` differ.

| | Figure | Before | Now | Goal |
|---|---|---|---|---|
| `league` | `quality` | | 0.935, 0.937, 0.961 | 0.92 |
| | `offload` | | **0.444, 0.448, 0.450** | 0.47 |
| | `stalled` | | 0.0024, 0.0024, **0.0030** | 0.0025 |
| | Join p99, s | | **5.2, 4.5, 5.2** | 3.5 |
| `league-tight` | `quality` | | **0.574, 0.603, 0.599** | 0.63 |
| | Join p99, s | | **4.6, 6.0, 4.6** | 4 |
| | `edge_peak` | | 0.67, 0.65, 0.68 | 1 |
| `league-faults` | `served` | 0.986, 0.994, 0.980 | **0.990,** 0.996, **0.977** | 0.995 |
| | Of mobile phones | 0.976, 0.991, 0.964 | **0.986,** 0.992, **0.987** | 0.99 |
| | `quality` | 0.71, 0.74, 0.63 | **0.66, 0.65, 0.69** | 0.8 |

So most goals are missed. Among 150 viewers the join p99 is about the second slowest join, and the gain in `league` on the tuned seeds may have been chance.

**`league-faults` pays for [the earlier step down](5303-a-swarm-to-step-down-to.md).** These are means, with the worst seed's `on_time`. The first two rows are of a slightly earlier build.

| | `served` | `quality` | Worst `on_time` | `phones-slump`'s worst 10 s, on seeds 2 and 3 |
|---|---|---|---|---|
| Any edge that works is help, and strong uploaders wait 1.5 s | 0.993 | 0.735 | 0.991 | Not run; 0.84 on seed 2 |
| They wait 0.8 s | 0.993 | 0.693 | 0.985 | 0.87 |
| **And only an edge with room is help** | 0.987 | 0.665 | 0.975 | 0.94 |
| Before all of this | 0.987 | 0.696 | 0.979 | 0.37 on seed 2 |

The third was kept, since it serves as much as before and alone meets the slump's goal. Three seeds that scatter so widely do not settle it.
After a takeover the halved pool is probably too small to count as a reserve, though it would repair most who ask. Whether a lease has lately been refused might tell the two cases apart.
