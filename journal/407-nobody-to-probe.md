# 407. Strong newcomers with nobody to probe

**How it showed.** A stream's only viewer was behind a symmetric NAT, and six strong viewers came while the origin had no room for a weak one. Five of them never played, and said that their own NATs were strict.
[The reserve for an undeclared rate](402-an-undeclared-rate.md) brought this out, but a smaller cap could have done so too.

**The cause.** A queued viewer measures its uplink against a parent. The only one on offer had never met a peer, so it did not know that nobody could reach it. The newcomers failed to connect, and blamed themselves.

**The fix.** In a small audience, a queued viewer may also probe the origin, if none of the parents named to it has had its NAT tested. That costs the origin a few more probes.
Over 12 simulated seeds the six went from a `served` of 0.24 to 1.

**Tests.** `strong_newcomers_get_in_though_the_only_viewer_is_out_of_their_reach` in `simulated`, and `the_origin_goes_on_feeding_a_viewer_who_can_reach_nobody_else_while_a_swarm_gathers` in `processes`.
