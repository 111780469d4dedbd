# 322. A listener used up a sealed ticket

**How it showed,** on simulated time. A listener heard a buyer's request, and answered it with the origin's cookie for one of its own addresses.
The buyer sealed its ticket with that cookie, and the listener sent the result from there. After five rounds the buyer was refused.

**The cause.** The seal of [journal 317](317-a-ticket-in-the-clear.md) covers the cookie, but a viewer cannot tell whose cookie it has been given.
No signature would help, since to both ends such a listener looks like a NAT.

**The fix.** A holder counts once, wherever its requests come from. That gives nothing away, because its pass works from any address already.
Each run of a viewer makes a new holder, so a ticket that is published still works from only five addresses.

**What it costs.** The origin keeps 8 more bytes for each address of a ticket.

**What is left.** A listener that answers first can take one address each time that the buyer starts. It could also [take a lease, or forge a refusal](646-a-listener-and-the-origins-replies.md).

**Test.** `a_listener_who_answers_a_buyer_with_its_own_cookies_cannot_use_the_ticket_up`, in `hostile`.
`one_ticket_works_from_five_networks_however_often_it_is_used_there` used one holder for all of its requests, and now has a new one for each, as real viewers do.
