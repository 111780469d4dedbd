# 6252. A weak crowd of browsers is served less than in 0.6

**The problem.** `uplinks_fall_behind_a_weak_crowd` serves 0.02 less than in 0.6, and its `wire_cost` is 0.04 higher. This narrows the cause down, and does not fix it. All figures are simulated means, on the same seeds for both.

| `served` | Seeds | 0.6 | Now |
|---|---|---|---|
| As it is | 10 | 0.659 | 0.643 |
| With no standby | 24 | 0.665 | 0.644 |
| With no standby, and apps in place of browsers | 12 | 0.697 | 0.698 |
| With no standby, on a later build that holds slow streams' pushes less | 24 | 0.665 | 0.650 |
| The same, if a POST's headers cost nothing | 24 | 0.665 | 0.654 |

A difference over 24 seeds has a standard error of 0.005.

**A wrong guess:** the standby's copy, which takes a tenth of this cap. The loss is as large without it. It is in what only browsers do, and POSTs' headers on thin uplinks explain a small part at most.

As many are admitted as before, and the earlier viewers play as much. Four fifths of the loss is the crowd's, in mid-stream, after the uplinks fall. On the seed that we traced, all 28 of it that had parents yielded within three seconds, and only 12 came back.
0.6 stayed just short of a cutoff there, and fell 2 s further behind instead. So a little less upload may tip the swarm over more often, and [the cutoff](1211-two-triggers-for-the-cutoff.md) then covers far more than it must.
