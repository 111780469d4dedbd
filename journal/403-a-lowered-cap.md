# 403. A cap that was lowered below the leases

**How it showed.** Eight viewers watched by TCP from the origin's own port, and the cap was cut from 60 to 15 Mbit/s. The 30 viewers in the swarm then played 2%.
With no swarm, those who kept their leases each played 60 to 90%, for good.

**The cause.** [The ledger](235-leases-and-the-ledger.md) trimmed what had been promised, but only in its own sums. The driver still served every lease in full, and every renewal was granted.

**The fix.** When the cap falls, the origin revokes [places](401-a-place-is-kept.md), the newest first, until the rest fit beside the swarms' essential seeding and the least share for joins.
It does the same when the edge's budget is lowered, and on either server when the last minute's mean rate has outgrown a lease. The driver stops favouring a revoked lease at once.
Its holder is told once a second, stops fetching, gives the lease back and is queued.

This goes by the cap, and not by what the origin measures of its line, since liars can lower that. It is done only on those events, so that a later crowd cannot push out an earlier lease.

**The cost.** Those who are revoked lose the picture. On real programs, the 30 in the swarm now play 100% (one run).

**What is left.** A busy scene that leases cannot carry revokes nothing until it has raised the mean.

**Tests.** `when_the_cap_is_lowered_…`, `when_the_edges_budget_is_lowered_…` and `when_the_stream_outgrows_the_leases_…` in `edge/tests/places.rs`, and `a_viewer_whose_lease_no_longer_fits_the_cap_stops_fetching_at_once_and_is_queued`.
With real programs: `promises/lowered_cap_lets_leases_starve_swarm.py` and `storage/lowered_cap_starves_lease_holders.py`.
