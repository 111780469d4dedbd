# 1320. A hiccup is not a queue

**The problem.** After [the two triggers](1211-two-triggers-for-the-cutoff.md), a hiccup of 2 s left a full swarm under 99% on 4 seeds of 24, and at worst at 96.4%.

**The cause.** We logged the tracker's sums on the worst seed. Two seconds after the hiccup, viewers declared 2,250 lanes, for 2,840 before it, against a demand of 2,720.
Every child had reported packets that were up to 2 s late, and every parent took that for a queue on its own uplink. So the swarm really did send less, just when it had a backlog, and the cutoff was right by its sums.

**A wrong guess.** We suspected the cutoff's threshold and its doubt, and meant to tune those. The old, slower cutoff had only hidden this fault.

**The fix.** A full uplink does not stop a viewer from hearing its neighbours. If it has heard none for 0.7 s, it ignores reports on whatever it sent before it heard one again. TCP treats a spurious timeout in much the same way.

| `hiccup_in_a_full_swarm.toml`, seeds 1 to 24 | Under 99% | Mean `on_time` |
|---|---|---|
| Before | 4 | 0.9946 |
| After | 0 | 0.9996 |
| With later changes too, such as [1321](1321-doubt-only-bold-claims.md) and [1322](1322-no-wait-while-viewers-lag.md) | 1, at 0.989 | 0.9994 |

A first version went by the silence of children alone. It did as well on twelve seeds, but one browser's reports can be further apart than that, and its parent would then never hear of a real queue.

**Test.** `packets_that_an_outage_held_up_do_not_lower_the_estimate`.
