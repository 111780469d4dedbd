# 1832. Every playlist began with a discontinuity

**Found by** the third outside check. hls.js stopped for good at an upgrade on air. No release had it.

**The cause.** [1821](1821-the-hls-replay-follows-the-log.md) noted a segment as the last before asking whether it was the first. Our tests counted the tag, so they saw numbers that agreed with each other.

**The fix.** It asks first.

**Tests.** `unbroken_video_has_no_discontinuity`, `playlist_begins_with_a_false_discontinuity.py`.
