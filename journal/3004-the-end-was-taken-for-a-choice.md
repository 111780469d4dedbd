# 3004. The end was taken for a chosen place

**Found by** the seventh outside check.

A live viewer got a new ticket between two runs of the origin. It was `behind` in the second, and 16 s behind after a cut of 15 s.

**Cause.** At the end nobody's timeline is live, so the element kept the last position as if it had been sought.

**Fix.** `Rewinder.place` is a date only for a pause or a seek that has yet to reach the end.

**Test.** `player/new_ticket_after_the_end_leaves_live.mjs`, and a test in `web/test/rewind-start.test.js`.
