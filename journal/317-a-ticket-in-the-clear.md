# 317. A ticket crossed in the clear

**How it showed.** A listener beside the buyer copied the ticket from a datagram. Its four viewers played 100%, and the buyer was then refused at a second address.

**The cause.** Requests to a tracker are not encrypted, and the ticket was sent in one.

**The fix.** The viewer seals the ticket to the stream's key, which it has from the link. [The specification](../docs/spec/tickets.md) says how.
The seal covers the origin's cookie, so a copy cannot be sent from other addresses to use the ticket up.

An origin says in its signed time that it can open a seal. A viewer sends a plain ticket only to one that has signed a time without that, so nobody on the path can force it to.

**What it costs.** A browser with a ticket needs its cookie first, which is one more round trip before its first picture. The origin does one X25519 for each ticket. A signed time is up to three bytes longer.

**What is left.** An app's lease still crosses in the clear, with the keys of some minutes of objects.

**Tests,** in `hostile`: `whoever_overhears_a_buyer_can_neither_read_its_ticket_nor_use_it_up` and `an_origin_that_cannot_open_a_sealed_ticket_is_sent_a_plain_one`.
