# 1958. A fallback that had ended said "Paused"

**Found by** the outside check of 0.5.0, among the player's faults that were seen once. The viewer was told that the broadcast went on.

**The cause.** An element that reaches its end is paused too.

**The fix.** The page says that the broadcast has ended.

**The test** is in `web/test/off-air.test.js`.
