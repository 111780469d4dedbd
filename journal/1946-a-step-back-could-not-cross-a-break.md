# 1946. A step back could not cross a break

**Found by** the outside check of 0.5.0, screens 4. After an outage of 40 s, "Back 10 seconds" always landed on the first moment after it.

**The cause.** A date in a gap meant the first keyframe after it.

**The fix.** A seek back that would so gain under 5 s plays from 5 s before the gap. We first played only the last group, which can be over at once. The page cannot know where a gap in the log begins, and to search by leases would spend the budget, so a lease takes `gap=before`. An older origin ignores that.

**The test** is in `web/test/off-air.test.js`.
