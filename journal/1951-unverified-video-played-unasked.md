# 1951. The origin's page played unverified video unasked

**Found by** the outside check of 0.5.0, B5. With `--hls`, queued viewers of the origin's own page were moved to HLS, which nothing verifies.

**The cause.** That page had `fallback="auto"`, though neither the viewer nor a site had chosen it.

**The fix.** It has `fallback="ask"`, which offers a button. To drop the fallback would have left old browsers with nothing.

**The test** is in `web/test/own-hls.test.js`.

**The cost.** Those viewers must press the button.
