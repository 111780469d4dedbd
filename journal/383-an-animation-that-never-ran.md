# An animation that never ran

**How it showed.** With the page's thread held, a picture 16 s old stayed on the screen, in both runs of the script that [its fix](373-the-age-of-the-frame-on-screen.md) had once passed.

**The cause.** The hiding was an animation with a `delay`. Chromium 156 did not begin it while the thread was held, in any of three forms that we tried.
The test did not notice, since it moved the animation's time by script and then read the style.

**The fix.** The animation now runs from the start, and has one step, at its end. It has no first value of its own, so until then the element has whatever opacity the site gave it.

**The cost.** The compositor has an animation running for as long as video plays. We did not measure that.

**The tests.** "the screen itself loses its picture while the page's thread is held" in `web/test/screen.test.js` reads the compositor's own frames. So does `audit/cases/browser/busy_page_leaves_old_picture.mjs`, from a real screen.
