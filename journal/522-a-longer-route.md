# 522. A route that grew longer was taken for a queue

**How it showed.** When the origin's route grew by 60 ms, it cut its rate for minutes. Eight viewers with little upload played 72% of the next minute.

**The cause.** A child measures a queue against the quickest packet that it has seen, and lets that base rise only as fast as clocks drift. So every child reported a standing queue, which no cut could drain.

**The fix.** A line with a standing queue delivers at its own rate until the queue drains. So a server takes a delay for distance once it has stayed level for 2 s while the delivery rate has fallen by 15%.
It forgets that as soon as the delay falls again.

It would be simpler to ask only that the delay is level and that little is lost. But the origin always sends three copies, so on a slow line a full buffer can be level too, with less loss than a server counts as congestion.

**The cost.** The rate is still cut for the first seconds. A server no longer yields to another flow that holds a queue perfectly level. Viewers behave as before, since they are meant to yield to one.

**Tests.** `a_route_that_grows_longer_is_not_taken_for_a_queue_at_the_origin` in `hostile`, and those in `congestion/route_delay.rs`.
