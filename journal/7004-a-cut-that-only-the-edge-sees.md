# 7004. A cut that only the edge sees

**Found by** the outside check of 0.7.0, core 3. The standby lost its link to the site with the origin and the edge. All who watched by the edge had nothing for the whole cut.

**Cause.** The standby took over, viewers showed the origin its term, and the origin gave way. The edge could reach only the origin.

**Fix.** An origin that cannot hear the other goes on, in its lower term, while anyone fetches live video from it. If it is asked for the higher term's objects, the edge has failed to get them, and it takes the lead back. It does that once, and only if its own term did not begin on a silence, so the two cannot leapfrog. It also does if its children show that the higher term has stopped.

**What failed.** We first took the lead back whenever the edge went on fetching. That also happens when only the link between the origins is down, and the second change stood an app still for 570 ms, over the promised 500.
Having the passive origin serve the leader's generations, from its children, would have needed new rules for leases and for HLS too.

**Tests.** `PartedFromEdge` in the drawn comparison, and `standby_that_the_edge_cannot_reach_ousts_the_origin.py`.

**What is left.** An origin that nobody was fetching from gives way, and does not take the lead back for those who come to the edge later in the cut.
