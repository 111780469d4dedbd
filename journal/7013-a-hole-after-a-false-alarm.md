# 7013. A false alarm left a hole in the standby's objects

**Found by** the outside check of 0.7.0, edge 3. If the standby missed 0.2 s of packets and the origin then died, viewers on the edge stood still for up to 9 s.

**Cause.** nginx's log showed three changes of term, and not one. The standby took over, the origin outranked it, and the standby took over again. It had refused the origin's generations while its own term was the higher, so the origin's new term followed a gap, and all objects before that were dropped.

**Fix.** It keeps the other's refused generations aside, and serves them if a higher term goes on from them.

**Tests.** `a_death_just_after_a_false_alarm_leaves_no_hole_in_what_the_edge_is_served` and `hole_in_the_copy_freezes_the_edge_at_a_takeover.py`.
