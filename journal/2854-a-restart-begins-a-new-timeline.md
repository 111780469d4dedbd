# 2854. A restarted `watch` still froze its HLS players

**Found by** the fourth outside check. [The first fix](1972-local-hls-after-a-restart.md) was tried only with ffmpeg. hls.js and VLC stood still, and Chromium failed.

**The cause.** The timestamps of a CMAF stream begin again at 1 s, and the playlist showed no discontinuity.

**The fix.** The count of discontinuities begins at the time, as the segments' numbers do, and the first segment is marked as following one.

**The tests** are `one_that_starts_later_begins_a_new_timeline` and `restarted_watch_sets_its_hls_clock_back.mjs`, in which all three now go on.
