# 3005. A seek that could never be made stopped live video

**Found by** the seventh outside check.

The origin was restarted without `--rewind`, and the site called `seek(0)`. The picture stayed black while video arrived.

**Cause.** Since 2902, live video is held back while a seek waits for a timeline. None was coming.

**Fix.** The seek is dropped once live video shows that old video is not offered.

**Test.** `player/seek_with_no_timeline_blacks_out_live.mjs`, and a test in `web/test/rewind-start.test.js`.
