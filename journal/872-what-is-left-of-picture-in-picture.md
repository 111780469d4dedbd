# 872. What is left of picture-in-picture

## Two small faults of the twin

[Journal 703](703-a-still-in-picture-in-picture.md) names them. `audit/cases/browser/small_window_differs_from_the_browsers_own.mjs` now shows both, and that neither happens with no twin. Neither shows old video, and neither is fixed.

- **An element that is taken out of its document is paused.** The player could start it again. But that `pause` event is the same as the one from a site that calls `pause()` and then removes its element, whose sound would then go on.
- **A closing is lost while the twin is taking the window.** The site's element gets one `leavepictureinpicture` either way. Only replacing the document's `exitPictureInPicture` would tell the two apart, and a library should not do that to a page.

## A trial in Firefox

Firefox's window can keep an old picture while the page's thread is held, since no worker there can feed a video element. We tried the one idea that was left.
The page encodes its video again as VP8, for a WebRTC connection to itself, and a twin plays that. A worker holds two encoded frames back. When the page falls silent, it fills them with a black keyframe and lets them go.

In one run, the twin went black on time, 5 s into a hold of 12 s. But its picture had not come back 12 s after the hold, since the captured track gave no more frames.
The trial did not hand the window to the twin. And it would have each such viewer encode the whole picture in software, and watch a poorer copy. So it is not in the player, and a fix has not been shown to be impossible.
