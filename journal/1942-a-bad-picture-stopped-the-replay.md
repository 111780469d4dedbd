# 1942. A bad picture stopped the page's replay

**Found by** the outside check of 0.5.0, reports 1. The page said `paused` at second 4.5 of 14.

**The cause.** Chromium pauses an element that fails to decode, and nothing in old video handled that.

**The fix.** Playback keeps what the element has yet to show, and after a failure starts again from the next keyframe in it, at most once a second.

**The test** is in `web/test/rewind-faults.test.js`, beside `reports/half_a_picture_stops_the_replay.py`. There the page now reaches 13.5 s, as in the control.
