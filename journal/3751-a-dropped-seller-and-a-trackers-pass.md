# 3751. A dropped seller's viewers lasted an hour at a tracker

**Found by** the ninth outside check. With a separate tracker, and `ticket-issuer` changed on air, `swarmcast watch` was told that its ticket for five hours was not good. The origin's clock had been stepped on by 72 minutes.

**The cause.** A tracker's pass lapses an hour after its delegation. The viewer exchanges its ticket again before then, and the tracker checked that by the present sellers.

**The fix.** A server remembers each pair of ticket and holder's key that it gave a paid pass, with the ticket's expiry. That pair may exchange again. A new ticket is refused, and so is a new holder of an old one, so a stolen key lets in nobody new.

**The cost.** 24 bytes for each pair and the table's overhead, until the ticket expires, for up to 2^20 pairs. A thief who was watching before the change now stays at a tracker, as at an origin.

**What is left.** The memory is one process's, so a tracker that has restarted, or another one, still refuses. Learning the pair from a pass that is shown would mend that. It was not built: a stolen tracker's passes could then be renewed for ever, where now they lapse.

**The tests** are `a_dropped_sellers_ticket_is_good_only_for_the_holders_that_have_had_a_pass_for_it` and `hls/dropped_sellers_viewers_last_an_hour_at_a_tracker.py`. `hls/restarted_tracker_forgets_a_dropped_sellers_viewers.py` shows what is left.
