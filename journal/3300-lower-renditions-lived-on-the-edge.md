# 3300. Lower renditions lived on the edge

**Found by** the outside check of 0.5.0. When uplinks slumped and the edge then failed, a large simulated audience played 0.87 on time, where 0.4 played 0.97.

**How we traced it.** We simulated 170 browsers on three renditions, beside an edge with room for all. Seven uplinks in ten fall to a quarter, and 12 s later the edge is down for 25 s.
Whole swarms of the lower renditions missed the same seconds, though their viewers had all their lanes. So we printed the origin's ledger.

**Cause.** An edge with spare budget stood for one of a swarm's two essential copies, and for all that its uplinks lack. The overloaded best rendition *counted* on all the rest of the cap.
So each lower one was seeded with 34 lanes, of which often under 32 were booked, and only the edge made it whole. The origin went on believing in the edge for 15 s after it had died.

**Fix.** With several renditions, the origin seeds each as if there were no edge. A broadcast with one rendition is as it was.

| `served`, of viewers who upload, on one seed | |
|---|---|
| 0.4 | 0.956 |
| Before | 0.903 |
| Viewers choose renditions without the edge's room | 0.938 |
| Viewers step down once the edge is down | 0.932 |
| That, and they no longer wait for it as they join | 0.898 |
| That, and they step down from an overloaded swarm though the edge has room | 0.872 |
| The origin never counts on the edge | 0.989 |

**Our wrong guess** was [spare budget as room in every rendition](1303-the-edge-sends-the-rest.md), which the middle rows undo in parts. It stays.

**What failed.** We first kept that seeding only from other renditions, and not from joins and leases. With 100 browsers, two seeds of seven still served 0.92 and 0.94. Now the worst serves 0.986.

**Cost.** Beside an edge, joins and leases on the origin's own port can have less of a small cap: one copy of the ladder, and whatever the swarms lack. That was not measured.

[3301](3301-waiting-for-a-dead-edge.md) has the viewers' half, the result and the test of both. Neither has been tried on real programs, or on thousands of viewers.

`scripts/paired.py` compared 3300 to 3305 together, and two other changes to the core, with the code before them. It ran the 22 sets that they were likeliest to touch, on four seeds from 381445206, and found none worse.
It was unsure of two. `leases_skip_in_a_busy_scene` lost 0.045 of quality for 0.054 more on time. `rate_doubles_in_a_full_swarm` played 0.016 less, and on 14 more seeds 0.001 more.

A second reading found more of their cost, each on one seed. `short` serves 0.963, from 0.977, and its slowest hundredth joins in 58 s, with 74 viewers shed. `league-faults` serves 0.9185 on seed 3, from 0.9420.
