# 1957. `goLive()` did not end a pause

**Found by** the outside check of 0.5.0, among the player's faults that were seen once. On a stream with no `--rewind` it did nothing.

**The cause.** It was a seek, which waits for a timeline.

**The fix.** With no timeline it also plays.

**The test** is in `web/test/off-air.test.js`.
