# 3205. A new ticket sent a viewer to the back of the queue

**Found by** the seventh outside check. On a full stream, a browser was live for all of the 40 s before its site renewed its ticket, and for none of the 40 s after.

**The cause.** The element made a new player for a new ticket, which joined as a newcomer.

**The fix.** The core takes a new ticket while it runs. It exchanges that under the same key, as it already renews a tracker's pass, and then shows the new pass to its parents for a second. A parent now takes a pass that outlasts the one that it has. A player that has never played, has left the swarm or has been refused is still replaced.

Keeping the old player until its ticket expired would have been simpler, but only puts the loss off.

**The cost.** A parent of release 0.5 still closes its link when the old ticket expires, and the viewer then finds another.

**The tests** are `a_viewer_that_renews_its_ticket_misses_nothing_when_the_old_one_expires`, `web/test/renewal.test.js` and `player/new_ticket_loses_the_seat.mjs`.
