# 1936. "Go live" showed an old picture

**Found by** the outside check of 0.5.0, player 5. With the encoder stopped, a frame 40 s old stayed under the live badge.

**The cause.** A restart of the player forgot the age of the frame that it had left up.

**The fix.** A picture counts as too old from a return until a live frame replaces it.

**The test** is in `web/test/rewind-faults.test.js`, beside `player/go_live_shows_old_picture_as_live.mjs`.
