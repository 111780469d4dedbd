# 723. The origin let in more viewers than nginx had requests for

**How it showed.** In the audit's `ladder` broadcast, a crowd that was let in on the edge played 94%, and an office that had been watching skipped too. nginx refused 498 of 654 requests in 10 s, with about a third of the budget drawn.

**The cause.** nginx cannot limit bytes, so it allows as many requests as the budget could pay for if every object were of the largest size. The origin counted bytes. The crowd was given the lowest rendition, whose objects are a third of that size.
The documents told broadcasters to raise the limit by hand.

**The fix.** nginx tells the origin its limit, in a header of each fetch. The origin then prices a lease on the edge by the requests that it will make, if that comes to more than its bytes.
A higher limit would have let in more, but the budget would then not hold against viewers who cheat.

In one run of that broadcast afterwards, nginx refused nothing during the crowd, and those who were let in and those who were watching played everything.

**The cost.** In that run 18 of the 24 waited, where 4 had in an earlier one. Behind our nginx, a viewer at 500 kbit/s takes as much of the budget as one at 1.1 Mbit/s, and one at 1 Mbit/s as much as one at 1.9. A broadcaster who limits the machine's bandwidth instead can raise the limit, as before. Other caches are not affected.

**What is left.** An origin learns the limit from the edge's first fetch. [Entry 726](726-a-limit-that-came-late.md) deals with a crowd that is let in before that. Repairs make requests too, and are counted only by their bytes.

**Tests.** `an_edge_that_limits_requests_gets_no_more_viewers_than_those_can_feed` in `edge/tests/places.rs`, `only_the_edge_is_believed_about_its_limit_on_requests`, and the audit's `ladder` broadcast.
