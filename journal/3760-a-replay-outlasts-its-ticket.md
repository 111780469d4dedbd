# 3760. A replay outlasted its ticket

**Found by** the ninth outside check. A replay from memory played for 39 s after its ticket had expired, which broke P66 and P532.

**Cause.** `Rewinder` tested the ticket only when old video started, and after the end nothing else does.

**Fix.** It asks for a lease every 5 s while a paid replay plays from memory.

**Cost.** Those requests, which are no more than a replay from the log makes. A viewer whose origin does not answer plays on from memory.

**Tests.** "a replay from memory stops once its ticket is refused" in `web/test/renewal.test.js`, and `player/ticket_expires_in_a_replay_from_memory.mjs`.
