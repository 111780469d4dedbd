# 3001. A pause in a break lost what followed

**Found by** the seventh outside check.

A viewer paused a site's own element 14 s into half-time, and pressed play 20 s into the second half. The player went live, and never showed those 20 s.

**Cause.** The element is emptied once its picture is too old. It then looked like one that had never played, whose pause has no place.

**Fix.** A pause of a stale picture is at the newest video that the viewer has had.

**Test.** `player/pause_in_a_break_loses_what_follows.mjs`, and a test in `web/test/rewind-start.test.js`.
