# 3805. The last second beat the replay

**Found by** the test for [3801](3801-a-page-opened-in-a-restart.md). A page that was loaded within a second of the end showed that second, and then only offered the replay.

**Cause.** A page that had been told of the end gave up the replay if any live video came before its first lease. An origin sends its last second for a moment after the end.

**Fix.** Once a status has said that the broadcast is over, the lease decides. Video that comes before any status still counts as live.

**Test.** "a newcomer who gets some video is given the replay after the end" in `web/test/rewind-start.test.js`.
