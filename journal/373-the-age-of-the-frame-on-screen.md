# The age of the frame on screen

The core handed over good video on time, and the page could still show an old picture, marked LIVE.

| How it showed | The cause | Now, in one run of its script |
|---|---|---|
| After a sleep of 30 s, video 32 s old played for 2 s, with sound | The page's clock stands still in sleep | One frame, for 7 ms, and no sound |
| With the sound gone, a frame 30 s old was reported as 0.6 s old | The end of the buffer was taken to be the newest generation | [The picture goes on](374-when-the-sound-stops.md), 2.4 s old and reported as 2.7 s |
| A tab opened in the background kept the whole stream, and then showed it up to 231 s old | The same, and a queue with no bound | Nothing old |
| A site's own element and picture-in-picture kept a frame for ever | Only our element's style hid it | No picture |
| A page whose thread was held showed a frame 16 s old | Hiding it took a script | No picture |
| A slow decoder showed a frame 9.4 s old | The age was that of the sound's clock | 7.8 s at most |
| A seek back played video 37 s old | Nothing handled it | The seek is undone |
| With `--max-delay 4` the picture was 5.3 s behind | The page had 8 s built in | 2.3 s at most |

## One rule

**The age that the player acts on and reports is that of the frame on the screen, by a clock that counts sleep.** At 0.5 s short of the origin's limit the element is hidden, and at 0.2 s short it is emptied. Under a limit of less than 8 s, both margins shrink in proportion.

- A frame is dated by its own timestamp (`ingest-times.js`), and never by how much the browser has buffered.
- The frame is the one that the browser last painted (`screen-times.js`). Out of sight it need paint none, and the playhead stands in for it.
- A gain of the wall clock on the page's counts as sleep (`clock.js`).
- The hiding is [an animation](383-an-animation-that-never-ran.md) whose end the player keeps putting off (`expiry.js`). The compositor runs it when no script can.
- A source that has shown nothing is as old as its first generation. That bounds the tab that has never been seen.

A paused picture stays, since the viewer asked for it, and an empty element's own controls have no play button. It is dropped as play resumes.

## Wrong guesses

- An animation from opacity 0 to 0 did nothing while the thread was held. Chromium's compositor takes none whose values are all alike.
- Emptying the element does not empty Chromium's picture-in-picture window, so the player closes that.
- Firefox moves the timeline by an MP4's empty edit, and Chromium does not. A picture 2.4 s old was reported as 0.5 s, until we measured the shift at the buffer's start.
- Undoing a seek by going to the end of `played` went back in one run of two. The frame on screen is a little ahead of that.

## What remains

The screen still holds its last frame at the instant of waking, until the page first runs. No clock that a compositor uses counts sleep.
A page whose thread is held cannot close picture-in-picture, and opacity does not reach that window.

## The cost

- A stall that takes the picture to the limit now lasts until the next keyframe, and closes picture-in-picture.
- A forward step of the wall clock makes what is in hand seem older by as much.
- The reported delay errs high, by 0.2 to 0.4 s in the runs above.
- The animation makes a site's video element a stacking context.
- With the other fixes to the player, the download grew from 390 to 395 kB.

## The tests

`web/test/screen.test.js` and `web/test/ingest-times.test.js`. Each row of the table has a script in `audit/cases/browser`, which reads the age from a number burnt into the picture.
