# 1956. A pause during a stall undid itself

**Found by** the outside check of 0.5.0, among the player's faults that were seen once. The video played when it came back, though the viewer had paused.

**The cause.** A long stall empties the element, and with `autoplay` its next source starts by itself.

**The fix.** The player pauses a new source if the viewer has paused.

**The test** is in `web/test/off-air.test.js`.
