# 703. A still in picture-in-picture grew old unnoticed

**How it showed.** The video was in picture-in-picture, with its tab hidden or its element scrolled out of sight, and play was 6 s behind. The stream then had no picture for 3.4 s.
The window showed a frame that was 8.9 s old, though the page was not busy. That breaks promise 2.

**The cause.** A browser tells of no frames while their element is out of sight, so the player [goes by the playhead](373-the-age-of-the-frame-on-screen.md) then. But that window is in sight, and the playhead runs on through a slide or a gap.

**The fix.** [The twin](701-a-twin-for-picture-in-picture.md) is given each frame with its own age, and goes black by that. Where there is no twin, the frame is taken to be as old as the last generation that the playhead has passed.
In the same case the oldest frame was then 7.4 s with a twin, and 7.7 s with none. Each was run once, in Chromium.

**What it costs.** With no twin, a window whose element is out of sight closes up to one generation sooner than it need.

**The tests** are "a frame that stands still is blacked out too when the site's element is out of sight" in `web/test/picture-in-picture.test.js`, one in `web/test/ingest-times.test.js`,
and `audit/cases/browser/still_in_picture_in_picture_grows_old.mjs`.

## Smaller faults of the twin

- An element that was in no document was never known to have the window, so it had no twin, and its window was never closed.
- Setting `disablePictureInPicture` no longer closed the window.
- The site's `leavepictureinpicture` event had no `pictureInPictureWindow`.

One more test in `picture-in-picture.test.js` covers all three. Two are left. Chromium now pauses an element that is taken out of its document while the window is open.
And in 2 of 48 tries, a script's `exitPictureInPicture()` within 0.12 s of the opening was lost, since the twin was just taking the window.

The window was opened and closed with Plyr's button, in `<swarmcast-player>`, in a frame from another origin, and under a strict Content Security Policy with Trusted Types. None left a worker behind.

## Firefox, while the page is busy

Firefox 153 has the picture-in-picture API, so the player can see and close its window. But no worker there can feed a video element: it has no `MediaStreamTrackGenerator`, `VideoTrackGenerator` or `MediaSource`.
What is left to try is to encode each frame again, for a WebRTC connection to the page itself, into which a worker could put a black keyframe. That was not built.
