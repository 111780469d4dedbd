# 655. A listener held all of a ticket's addresses

**How it showed,** on simulated time. Since [trackers count where a pass is shown](647-one-pass-from-many-addresses.md), a listener could answer a buyer with its own cookies, and send the signed requests on from five addresses.
The buyer's own address was then the sixth. And a sixth household that really was one too many, after a restart of the origin, was never told so.

**The cause.** To the origin a listener looks like a NAT, or like a friend with a copy of the pass. The refusal was not sealed for that reason, so viewers ignored it.

**The fix.** One thing does tell them apart. A listener learns of a new holder from its first request, which is on its way already. So the network from which the origin first hears a holder, proved or not, is that holder's *home*.
The pass names it, under the holder's key, so a standby or a restarted origin knows it too, and a parent does not. When a ticket is at five addresses, one that is nobody's home gives way to one that is.
A refusal at a holder's home is sealed, and so believed. The exchange counts homes too, so a listener no longer takes one of a ticket's five [each time that the buyer starts](322-a-listener-used-up-a-sealed-ticket.md).

To let any new address displace an old one would have served any number of friends in turn.

**What it cost.** Four bytes in each pass. The origin remembers up to 32,768 holders that have just called.

**What is left.** The listener can still keep out a buyer that has changed its network since it started, or whose first request was lost or overtaken. It can also do so by flooding that table between two of the buyer's requests.
A separate tracker has no holder's key, so there it works as before, and the buyer turns to the origin. [A buyer that has moved now draws a new key](807-a-new-key-for-a-new-network.md).

**Tests,** in `hostile`. `a_listener_who_outruns_the_origin_cannot_hold_all_of_a_tickets_addresses`, `a_listener_who_fetches_a_buyers_pass_for_it_keeps_out_neither_that_buyer_nor_its_family`,
`a_listener_cannot_keep_a_buyer_from_an_origin_that_has_restarted` and `a_sixth_household_is_told_that_the_ticket_is_shared_even_after_a_restart`.
