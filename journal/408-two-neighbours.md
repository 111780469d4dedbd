# 408. Two neighbours were a crowd

**How it showed.** 700 simulated browsers joined, four to a /24, with twice the upload that they needed. One in a hundred waited over 22 s.

**The cause.** A prefix that takes more than one viewer's worth beyond what it brings was a *crowd*. Since parents limit what they give to one prefix, a crowd is let in only on measured room.
That is counted after all of the swarm's recent admissions, and so is nothing throughout a storm. Two weak viewers were enough to make a crowd.

**The fix.** That limit now applies only to a prefix with at least a twentieth as many viewers as there are prefixes. A smaller one is spread too thinly for any parent to limit it.
One in a hundred now waits over 4.9 s (one seed). What a prefix claims is doubted as before, and we saw no cost.

**Tests.** `two_weak_neighbours_are_no_crowd_and_keep_no_third_out_of_a_storm`, and `swarm/scenarios/two_neighbours_are_a_crowd.toml` in `audit/cases`.
