# 3006. An early page was offered no replay

**Found by** the seventh outside check.

A page was opened before kick-off, and cut off until after the end. It said `ended`, with no timeline.

**Cause.** It had asked once what the origin had, which was nothing.

**Fix.** It asks again at the end.

**Test.** `player/early_page_is_offered_no_replay.mjs`, and a test in `web/test/rewind-start.test.js`.
