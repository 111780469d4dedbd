# 400. A still picture made leases cheap

**How it showed.** With `--bitrate 2Mbit`, a crowd came by HTTP while the picture took 500 to 700 kbit/s. When the match began, those who had come before it played about 40%.
Viewers who were waiting as an origin started got leases that were too small for good, and played 63 to 92%.

**The cause.** Lanes were priced by [the contract](217-a-steady-price.md), but leases by a mean that the edge's server kept for itself. It knew nothing of the declared rate.
A lease that could not be raised was renewed as it was, for ever.

**The fix.** The server has no mean of its own. With each generation it is given the contract's rate and reserve, so leases and lanes have one price, on a standby too.
That replaces the quarter of the edge's budget that was held back in every run's first minute, declared or not. What seeding saves in a quiet passage is no longer offered to leases.
A lease that the mean has outgrown is made whole [at the cost of the newest](403-a-lowered-cap.md).

**The cost.** Fewer get in while the picture is still. A declared rate that swings is priced up to 5% higher, and so are its leases now.
All of entries 400 to 410 leave a storm as it was. These are simulated, on one seed, for the first 20 s of each storm (2,222 joins):

| | `served`, before and after | Median join, s | 99th percentile, s |
|---|---|---|---|
| `rehearsal.toml` | 0.9999, 0.9999 | 1.18, 1.19 | 3.67, 3.54 |
| `tabs.toml` | 0.984, 0.985 | 2.49, 2.46 | 8.26, 8.37 |

Both declare a constant rate and have no edge, so they say nothing of what the reserves cost.

**Tests.** `a_still_picture_does_not_make_leases_cheap`, in `simulated`. With real programs: `swarm/still_picture_cheapens_leases.py`, `storage/leases_too_small_after_a_start.py`,
and the two `promises/quiet_leases_*.py`, all in `audit/cases`.
