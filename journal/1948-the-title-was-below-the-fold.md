# 1948. A match's title was below the fold

**Found by** the outside check of 0.5.0, screens 10. At 1280 by 800, the title and "All matches" needed scrolling.

**The cause.** The player took all the height but for its own controls.

**The fix.** It leaves room for them on a page that has them.

**The test** is in `web/test/off-air.test.js`.
