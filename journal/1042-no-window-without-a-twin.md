# 1042. No picture-in-picture without a twin

**The problem.** While a page's script is busy, only [a twin of the video element](701-a-twin-for-picture-in-picture.md) can take an old picture out of that window. With encrypted video, or in Firefox or Safari, no twin can run, and the window was allowed all the same.

| Option | Why, or why not |
|---|---|
| Leave it to the site | That was the unsafe default. |
| A twin by WebRTC | [It worked only in part](872-what-is-left-of-picture-in-picture.md), and encodes the picture again. |
| **Forbid the window** | Chosen. |

The player sets `disablepictureinpicture` while it has no way to a twin, and takes it off when it is destroyed, unless the site had set it. A window that opens even so is closed, and so is one that the twin fails to take.

**What it costs.** Those viewers have no picture-in-picture.

**What is left.** The attribute is a request, which a browser may let its user override. Only Chromium was tested, with the twin's interface taken away and with ClearKey.

**Tests.** The marked test asked for a window that goes black. Its replacement, in `web/test/picture-in-picture.test.js`, asks that there be no window.
The control of `small_window_differs_from_the_browsers_own.mjs` was a player with no twin, and is now a plain video element.
