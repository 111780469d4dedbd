# 681. A step down can still freeze a browser

**This is not fixed.** It is [a known issue](../README.md#known-issues).

**How it shows.** After [540](540-a-step-down-that-froze.md), `renditions.test.js` passed nine times. Then, in a whole `make test` at `ca89a1a8`, Chromium froze for 5.6 s, where 2 s is allowed, and took 7.8 s of its 8 to step down.

**What is known.** The origin was sending the lowest rendition's rate within seconds of the fall, and warned that video reached the viewer but was not shown. So the page may be at fault, and not the core. That has not been traced.
The nine runs came before [629's](README.md#bugs-of-03-video-input) separate buffer for sound, which is the first thing to rule out.

**The test.** For Chromium, its limits on the step down are marked as failing sometimes: the freeze, and the time until the lower rendition shows, of which the freeze is a part. No limit or timing has changed.
Its limits on the step up, and all of Firefox's and the app's, still fail it.
