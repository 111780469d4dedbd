# The audience that really comes: what holds `world.toml` back

The scenario has apps, tabs, phones on carrier NAT, thin lines and offices, behind a 25 Mbit/s origin. At first it met 3 of its 12 expectations.
A run takes half an hour of one core, so each suspect was removed in turn, on seed 1:

| Run | Tabs' `served` | Phones' `served` | Phones' `on_time` | Tabs' join p50 / p99, s |
|---|---|---|---|---|
| Before [78](78-reachability.md) and [79](79-scarce-paths.md), with HTTP charged too little | 0.548 | 0.466 | 0.929 | 123 / never |
| After, with one WebSocket for each tab | 0.650 | 0.608 | 1.000 | 50 / never |
| The same with a fifth of the crowd | 0.994 | 0.991 | 1.000 | 2.4 / 9.5 |
| The whole crowd with four times the cap | 0.994 | 0.993 | 1.000 | 2.5 / 9.7 |

So reach is no longer what is short: 880 phones with no IPv6 are fed by 800 open viewers and full cones, and 1,320 by IPv6. What is short
is the origin's budget for letting tabs in, as in `tabs.toml`.

## The collapse

Once tabs were let in faster, the whole crowd collapsed from 90 s on (`on_time` 0.41). Objects for offices took 6.5 Mbit/s of the origin's port
on top of the whole budget for joins, which need about 8.5, and the tracker's UDP had a third budget. Each was within its own limit.

The origin's uplink estimator and the dedicated streams were suspected first, wrongly. Subtracting only the tracker's UDP still collapsed.
Now there is one budget: `Origin::stranger_budget()` subtracts the tracker's UDP and the leases on the origin's own port, and a new lease counts
joins as use. The lab follows it as the real driver does, so a small origin has less for strangers than the flat 55% the lab used to give it.

Probing one open viewer for the NAT's kind instead of two took tabs' median join from 3.21 to 2.79 s on a shortened copy.

## Where it stands (dbb1fb0)

| Seed | Met | Tabs' `served` | Phones' `served` | Phones' `on_time` | Tabs' join p50 / p99 (at most 8), s | Thin lines' overrun p99 (at most 1.1) |
|---|---|---|---|---|---|---|
| 1 | 10 of 12 | 0.995 | 0.992 | 0.9997 | 2.64 / **9.51** | **1.119** |
| 2 | 11 of 12 | 0.995 | 0.992 | 0.9998 | 2.57 / **8.88** | 1.09 |
| 3 | 10 of 12 | 0.995 | 0.992 | 0.9996 | 2.62 / **9.09** | **1.113** |

Offices are served nothing, and thin lines that start have an `on_time` of only 0.61 to 0.67.

## The slowest joins

Those are tabs whose line is filled by a TCP flow, so that a round trip takes 0.4 to 0.8 s. A join is about seventeen of them: four to be
admitted, five to seven to reach a parent, and the rest to fetch a keyframe. Their handshakes were given up after 4 s, just before they would have ended.

On 300 tabs of whom half have such a flow, over four seeds:

| | Join p90 / p99, s |
|---|---|
| Handshakes are given 4 s | 7.3 / 15 |
| 7 s (shipped) | 7.5 / 11 |
| 7 s, and a slow one is counted on for 3.5 s before another is tried | 7.2 / 11 |
| 4 s, and a reserve of 1.8 in parents | 7.2 / 14 |

The cost is that a tab with no path hears so about 2 s later. Only fewer round trips will bring the ninetieth percentile down.
