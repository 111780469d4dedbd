# 405. Leases that were too small to be of use

**How it showed.** When all of 60 simulated uplinks failed at once, an edge with room for 24 whole streams carried about 16. The test of that case passed only by the luck of its draws.

**The cause.** Everyone first took a lease for repairs, which is 15% of the stream. Those who then asked for the whole stream, and found no room, had the small lease renewed. They played nothing on it, and together held a third of the budget.

**The fix.** A request for the whole stream is granted at three quarters of its usual rate or more, or else refused. A viewer that has been refused the whole stream does not ask for a part, until it has done without the edge for a moment.

Over 12 seeds, `served` rose from 0.596 to 0.616. The first half of the fix alone gave 0.599, since viewers took small leases again.

**The cost.** Those who are refused get nothing from the edge, where they got scraps. The share of all generations that were played fell from 0.659 to 0.646.

**Test.** `when_every_uplink_fails_at_once_the_budget_holds_and_the_edge_carries_whom_it_can`, in `simulated`.
