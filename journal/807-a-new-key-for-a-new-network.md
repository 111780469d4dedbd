# 807. A listener kept out a buyer that had moved

**How it showed,** on simulated time. A listener held all five of a ticket's addresses, and a buyer that had changed its network since it started had no picture.

**The cause.** Only [a holder's home](655-a-listener-held-a-tickets-addresses.md) can displace a listener's address, and a holder's home was fixed for as long as the app ran.

**The fix.** An app that is told, without a seal, that its ticket is shared exchanges the ticket again under a new key. The origin first hears that key from the new network, which so becomes its home.
The app keeps its old pass until the new one comes, and ignores a refusal of the new one. So a forged refusal interrupts nothing.

A listener who forges refusals gets a race for each new key, and could collect homes. So an app takes a new key at most once in ten minutes, and a network stays a home only for 90 s after its own holder last called from it.

**What it cost.** Nothing on the wire. Each new key takes one of the ticket's five networks at the exchange, until [the old one lapses](806-a-buyers-sixth-network.md).

**What is left.** A listener whose copy of a new key's first request arrives first, or alone, is taken for the buyer. The buyer then waits ten minutes for its next try. So may one that meets the listener on two networks in that time.
Nothing in two copies of one datagram tells which was the original. `a_listener_whose_copies_reach_the_origin_first_cannot_keep_out_a_buyer` is expected to fail.

**Tests.** `a_listener_cannot_keep_out_a_buyer_that_has_changed_its_network`, whose attack is unchanged, and `forged_refusals_have_a_buyer_draw_one_new_key_and_do_not_disturb_it`, in `hostile`.
