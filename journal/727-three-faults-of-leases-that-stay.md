# 727. Three faults of leases that stay

## A step down for nothing

A viewer whom the edge has failed asks the origin. The refusal names the lowest rendition even if the origin has no room for that either, so the viewer steps down and gains nothing.

We had the origin name the lowest only if it could carry one more viewer there. In 10 simulated outages of the edge with six such viewers, they were served 89.6%, against 89.8% before, and still changed rendition in every run.
We think that is because the origin usually has room for one, and tells all six. The change was dropped. It would have to keep the room for the viewer that it names it to.

**Test.** `a_viewer_whom_the_edge_has_failed_is_told_to_step_down_only_if_the_origin_could_then_carry_it`, which is marked as a known issue.

## Two leases on one place

A viewer may take a second lease in order to step down, whatever its network holds. Nothing makes it give the first one back, so a liar with a full third can add a lower rendition for each place.

Refusing that lease would cost a full office a skip at each step down. A limit on how long both may run does not help, since the liar can give the second back and take it again. We built neither.

**Test.** `a_network_that_pretends_to_step_down_has_no_more_than_a_third_of_the_edge`, which is marked as a known issue.

## No part after a refusal of the whole

A viewer that has been refused the whole stream [asks for no part of it](405-part-of-a-stream.md), on purpose. That seems wrong for one whose parents bring nearly everything.

We let a viewer ask for a part if it lacked under 15% of what was due. In 8 simulated runs beside a full edge, homes played everything in 6, with the change or without. In the other 2 they played 67% and 72% with it, and 70% and 80% without.
So we could not show that the rule does harm, and kept it.
