# 3002. An expired ticket ended a pause

**Found by** the seventh outside check.

A ticket expired in a pause. When the site set a new one, the match played on, with sound.

**Cause.** The element inferred a pause from the state, which was `ticket-expired` by then.

**Fix.** It asks the player what the viewer has chosen.

**Test.** `player/expired_ticket_ends_a_pause.mjs`. The picture now moves by one frame.
