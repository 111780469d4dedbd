# Consent outlasts a restart

**How it showed.** A site set `element.player.peers = "none"`, and later renewed the `ticket` attribute or moved the element. The viewer was back in the swarm, with 18 peer connections made, and with the sound on again.

**The cause.** The element makes a new player at each restart, and made it from the attributes alone.

**The fix.** The element keeps the mode that was set last, by attribute or by script. A site that kept an earlier player can still withdraw consent through it, where that used to do nothing and say nothing.
The viewer's sound is kept unless the attribute `muted` has changed, and a pause is kept unless the link has.

**The cost.** None.

**The tests.** "consent that a script withdrew…" in `web/test/consent.test.js`, and `audit/cases/browser/consent_lost_when_element_restarts.mjs`.
