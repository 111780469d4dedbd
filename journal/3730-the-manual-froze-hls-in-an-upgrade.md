# 3730. Following the manual froze HLS in an upgrade from 0.5

**Found by** the ninth outside check. After an origin was upgraded on air, nginx repeated its last playlist until it was given the new file.

**The cause.** The file of 0.5.0 puts the edge's key in a playlist's path, where nginx's error log gave it away. Origins now refuse that path. [The changelog](3700-the-upgrade-from-0.5.md) said to upgrade HLS between broadcasts, but the manual, and the changelog's first step, offered an upgrade on air to everyone.

**The fix** is to those steps, which now all say the same. We did not bring the old path back.

**The cost.** HLS behind our nginx cannot be upgraded from 0.5 on air.

**The test.** None covers the wording. [`check` now fails](3731-check-passed-a-frozen-playlist.md) an edge in that state.
