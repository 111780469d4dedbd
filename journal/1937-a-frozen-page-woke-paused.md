# 1937. A frozen page woke up paused

**Found by** the outside check of 0.5.0, player 7. It showed a picture about a minute old, or none.

**The cause.** The browser pauses the video of a page that it freezes, and that was taken for the viewer's pause.

**The fix.** A page that was playing at `freeze` or `pagehide` plays again at `resume` or `pageshow`.

**The test** is in `web/test/rewind-faults.test.js`, beside `player/frozen_tab_wakes_paused_on_an_old_picture.mjs`.
