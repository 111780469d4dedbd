# 7400. The last match's picture

**Found by** the outside check of 0.7.0, browser 5. After a seek, or an expired ticket behind live, a new `link` to a match that had not begun left the old match's frame on screen.

**The cause.** The element copies the last frame to a canvas while the video is reset. Only a new picture, or staleness, hid it, and a session with no video has neither.

**The fix.** Every `loadSource` hides it, whether the element or a site's script calls that.

**Tests.** The last in `web/test/states.test.js`, and `browser/last_matchs_picture_stays_on_the_next.mjs`.
