# 701. Picture-in-picture kept an old picture while the page was busy

**How it showed.** While a site's script held the page's thread, the small window kept its last frame for as long, well past 8 s. That breaks promise 2.

**The cause.** No style reaches that window, and closing it or emptying the element needs the page's thread. [Journal 603](603-old-pictures-that-no-page-can-remove.md) has the ideas that cannot work.

**The fix.** When the window opens, the player hands it to a twin of the video element (`web/src/small-window.js`). A worker asks the page for each frame, and for how much longer it may be shown.
It passes the frame to the twin, and writes black ones once that time is up. Neither step needs the page's thread.

The earlier trial took its frames from `captureStream()`, and its picture did not come back. Frames are now taken one at a time, which outlasts an emptying of the element.
In a hidden tab, muted or with no sound, the twin showed as many frames as the element over 30 s, and was at most one frame behind at each of 12 looks.

**What it costs.**

- The window stutters whenever the page's script does, since each frame passes through that thread. It takes a second worker, and the page goes on showing the picture too.
- `document.pictureInPictureElement` is the twin. The site's element still gets one event as the window opens and one as it closes. A button that toggles the window will ask for it again, so that closes it.
- The window closes when the player is given another link, or is destroyed. It used to keep the last frame until another came.

**The tests** are "picture-in-picture loses its picture while the page's thread is held" and "a site hears once of each opening and closing of picture-in-picture, and can toggle it" in `web/test/picture-in-picture.test.js`,
and `audit/cases/browser/busy_page_leaves_picture_in_picture.mjs`, which looks at a real screen.

## What is left

A browser gives no script the frames of encrypted video. Firefox and Safari lack the `MediaStreamTrackGenerator` that this uses, and were not tried. In those cases the element keeps the window, as before.
A site can still forbid the window with `disablepictureinpicture`.
