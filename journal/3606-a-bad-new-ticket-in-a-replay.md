# 3606. A bad new ticket in a replay

**Found by** the ninth outside check, and **not fixed.** In a replay, a new ticket that is damaged or too long is said to be missing.

**Cause, by reading.** It came with e504913a: only the swarm parses the new link, and a replay has left it.

**Test.** `player/bad_new_ticket_in_a_replay_is_called_missing.mjs`, which is marked.
