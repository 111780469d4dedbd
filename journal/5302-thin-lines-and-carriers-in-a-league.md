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
