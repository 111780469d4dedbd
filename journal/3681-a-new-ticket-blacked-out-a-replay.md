# 3681. A new ticket blacked out a replay

**Found by** the ninth outside check. A timely renewal took a replay's picture away for 6 s.

**Cause.** Only a member of the swarm took a new ticket in place. Any other player was replaced, and the new one waited for live video before it looked for a replay.

**Fix.** A player that shows old video takes the ticket in place too, and proves it with its next lease.

**Tests.** "a new ticket does not restart a replay" in `web/test/renewal.test.js`, and `player/new_ticket_blacks_out_a_replay.mjs`.
