# Old pictures that no program can remove

[Three bugs](385-old-pictures-that-remain.md) still let old video be seen. This entry goes through what was left to try. All three stay [known issues](../docs/known-issues.md), the last [only in part](701-a-twin-for-picture-in-picture.md).

## A browser that wakes

The screen goes on showing the last frame that it was given. While the browser is stopped, none of its threads runs, the compositor's included, so nothing can give it another.
A page could only blank itself *before* the stop, and nothing announces a signal or a paused virtual machine. `freeze` and `visibilitychange` come only when the browser itself chooses to stop a page that is already out of sight.
So the old frame is there at the instant of waking whatever a page does. The player removes it at its first turn, 7 ms later. No fix is possible.

## A write that is held up

Between the last look at a clock and the moment that the player has the bytes, there is always one more step. On Linux, [a signal](378-a-write-that-is-cut-off.md) covers the part of it that is in our program.

| What is left | Why nothing covers it |
|---|---|
| The kernel has taken the write, and then the disk or the whole machine stalls | It has already looked the descriptor up, so replacing that does nothing. No call withdraws a write to a pipe or a socket. |
| The library's `on_video` | The step is the call of the app's own function, which can be stopped at its first instruction. |
| Other systems, and the library's local server | Only code that runs in the woken thread before its write can stop it. macOS and Windows have no timer that signals one thread, and a library may not take its program's signals. |

A second thread could replace the descriptor at the deadline. That would pass `held_write_arrives_late.py`, since `strace` holds only one thread, and does so before the descriptor is looked up.
But when a whole process wakes, that thread races the writer, which has less to do. And it does nothing for a stalled disk. It would mend the script and not the fault, so we left it.

Only the reader can know when it got the bytes. Each such write is reported as `late`, and never as played.

## Picture-in-picture, while the page's thread is held

Chromium draws that window from the video's own frames, so no style reaches it. Closing it, emptying the element and appending to it all need the page's thread.

| Idea | Why not |
|---|---|
| Keep a black keyframe at the end of the buffer, for play to run into | Each append would have to overwrite it, and after that a browser drops all video up to the next keyframe. |
| Cover the picture with a text cue | That window draws no cues of the page's. |
| Feed the element from the worker | Video would go on while the swarm does. But mpegts.js, keys and captions are on the page, and a worker cannot close the window either when the stream stops. |
| Set `disablePictureInPicture` | It works, by taking the window from every viewer, for a fault that needs a site's script to hang for over 5 s. |

None was built. The last is a complete remedy, and a site that wants it can put `disablepictureinpicture` on its own video element.

### A later trial, which worked in part

The window can be handed to a second video element, whose frames pass through a worker: `captureStream()`, a `MediaStreamTrackProcessor`, and a `MediaStreamTrackGenerator`.
When no frame has come for a while, the worker writes black ones. In one run in Chromium, the window then had no picture 10 s into a hold of the page's thread.
The black frames must be made from bytes. With frames from an `OffscreenCanvas`, the picture stayed.

[Journal 701](701-a-twin-for-picture-in-picture.md) finished it. In this trial the picture did not come back after the hold, presumably because the captured track ends when the element is emptied.
The window's buttons would have to be passed on to the real element, the site would hear that the window had closed, and encrypted video cannot be captured.
