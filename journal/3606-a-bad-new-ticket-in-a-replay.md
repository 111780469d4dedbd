# 3606. A bad new ticket in a replay

**Found by** the ninth outside check. In a replay, a new ticket that was damaged or too long was said to be missing.

**Cause.** It came with e504913a: only the swarm parsed the new link, and a replay has left it.

**Fix.** A replay keeps going only with a link that the core can read. With any other the player is replaced, as it was before that commit, and so says what a new page would.

**Tests.** "a new ticket does not restart a replay" in `web/test/renewal.test.js`, and `player/bad_new_ticket_in_a_replay_is_called_missing.mjs`.
