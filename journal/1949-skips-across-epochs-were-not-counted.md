# 1949. Skips across epochs were not counted

**Found by** the outside check of 0.5.0, player 12. `stats.skipped` rose by 0 for 12 s missed across a takeover, and for 2 s missed at a step down.

**The cause.** Generations of two epochs share no numbers, so a change of epoch counted as none.

**The fix.** If the core reported a skip, or over a second lies between the two, the count is reckoned from that time, and is at least 1.

**The test** is in `web/test/off-air.test.js`, beside `player/skipped_video_is_not_reported.mjs`.
