# 3680. A ticket that was renewed in an outage was said to have expired

**Found by** the ninth outside check. A site set a good ticket while the viewer's line was down, and the old one expired before the line was back. The page stayed on `ticket-expired`.

**Cause.** Since [3205](3205-a-new-ticket-lost-the-seat.md), the old pass serves until the new ticket has been exchanged. The viewer took that pass's expiry for its ticket's.

**Fix.** A pass for an earlier ticket no longer makes a viewer give up, so it goes on asking. Servers and parents check a pass's expiry themselves, as before.

**Tests.** `a_ticket_that_has_yet_to_be_exchanged_does_not_expire_with_the_last_ones_pass` and `player/renewal_in_an_outage_is_told_expired.mjs`.

**Cost.** A viewer whose new ticket is bad is told so only once a server answers.
