# Old pictures that remain

Five bugs of the player are still open. Each now has a script in `audit/cases`, and is a known issue.

| Bug | Measured | Why it remains |
|---|---|---|
| A browser that wakes has its old picture | After a stop of 12 s, the screen still held it | The screen keeps the last frame while nothing runs. [The page empties its video](373-the-age-of-the-frame-on-screen.md) at its first turn, and no page can act sooner. |
| Picture-in-picture, in a page whose thread is held | The picture was there 12 s in | Only a script can close that window. [The animation](383-an-animation-that-never-ran.md) that hides the element does not reach it. |
| A write that is held up inside the kernel | One generation came 9.5 s old, and was reported as `late` | [The timer's signal](378-a-write-that-is-cut-off.md) is delivered only once the call returns, and a write cannot be taken back. |
| A slide show in MPEG-TS | At one picture in 2 s, each browser emptied its element 10 times in under a minute. At one a second, neither did. | See below. |
| Chromium is slow to try a server again | It waited up to 6.9 s in one run, and 4.6 s in another | [Firefox's remedy](380-firefox-and-a-server-that-is-down.md) would save a few seconds, and cost up to 128 s on a site that forbids the `fetch`. |

**The slide show's blanks are new.** mpegts.js hands over a picture only once the next two have begun, and it then stays up for its own 2 s. With the swarm's delay, that passes the limit.
Release 0.3 showed such pictures, since it dated them by the end of the buffer. With `--repackage`, Chromium's element was not emptied, and Firefox's once.

## What held

Chromium and Firefox each played these for about 45 s, and neither emptied or hid its picture: `--max-delay 4` in both containers, B-frames, a keyframe every 10 s, Opus,
and an element that the site hid for 22 s by `display`, `visibility` or its size, or moved out of view.

**Later.** [The slide show](600-slides-and-sound-alone.md) and [Chromium's wait](601-chromium-and-a-server-that-is-down.md) are fixed. [Entry 603](603-old-pictures-that-no-page-can-remove.md) has more on the first three.
