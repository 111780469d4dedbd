# 3253. A tracker that hears no origin

**Found by** the seventh outside check. A tracker that reached both origins but heard neither stayed on the list, and kept its share of the edge. Seven HLS players of eight were told `full` beside an idle edge.

**Cause.** Its reports went on, and an origin takes any report for a sign of life. The tracker itself had stopped serving.

**Fix.** A tracker sends nothing but its greeting to an origin that it has not heard for 1.5 s. A cut one way is then a cut both ways, and the tracker is replaced after 3 s.

**Tests.** `a_tracker_that_hears_no_origin_is_replaced_though_it_reaches_both` and `core/deaf_tracker_keeps_the_edges_budget.py`. With 3251 and 3252, `make paired` passed on the seven sets that have trackers, with four seeds each.
