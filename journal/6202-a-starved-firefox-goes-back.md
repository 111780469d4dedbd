# 6202. A starved Firefox goes back

**The problem.** In [the audit's `ailing`](5900-the-checks-of-0-7-0.md), a Firefox that was short of video and processor time showed a picture again after the next, for 0.4 s. We do not have that run's record, so we cannot say which of the two causes below it was.

**The experiment** is `make starved-firefox`. A bare video element is fed through Media Source so that it runs dry every second or two, and the number in its picture is read every 8 ms, as the audit reads it.
Sharing a core with three busy loops showed nothing in 190 stalls and seeks, and nor did a low priority on a busy machine. Stopping Firefox's processes for up to 0.4 s at a time did. That is how a machine behaves when half of its time is stolen.

| Firefox 153 | Stalls | Seeks | Back at a seek | Back otherwise |
|---|---|---|---|---|
| Bare: no seek, no change of speed, and none of our code | 58 | 0 | | **3** |
| The same, on a first version of the rig | 158 | 0 | | **5**, by 1 to 3 frames, for up to 0.25 s |
| Jumping 0.2 s ahead, as the player could | 44 | 235 | **21** | 3 |
| Asking `Seeker` for the same jumps | 90 | 186 | **1** | 2 |

All five of the second row came within 10 ms of a `waiting`. We take the cause to be that Firefox hands frames to its compositor ahead of time, to be shown by the wall clock. When the rest is held up, the screen runs ahead of the playhead, by up to nine frames in these runs. A stop then paints the playhead's frame again.

## What was ours

The player jumped by as little as 0.2 s near the limit on delay, and sought to the far side of a hole, which can be nearer still. Both counted from `currentTime`, so they could land behind the screen.
Every seek of a playing element now goes through `web/src/seeker.js`. In Firefox it lands no earlier than ten frames after where the playhead can have got to by the wall clock, or else at the buffer's end.

- **The cost.** There a short seek skips about 0.55 s, and not 0.2.
- **It is not airtight.** One seek in 186 still went back. A browser can be stopped between our reading and its seek, and no margin covers a stop of any length.
- [Journal 681](681-a-step-down-still-freezes.md) had seen Firefox go back at a seek, and cured only that one seek.

## What is Firefox's

The bare element goes back when it runs dry. These ways round it were weighed by argument alone.

| Idea | Why not |
|---|---|
| Pause, or set the speed to 0, before it runs dry | That stops the same clock, and a starved decoder runs dry with a full buffer. One of the first rig's steps back came at a mere change of speed. |
| Hide the picture at `waiting` | The event comes with the step, or after it. Every stall would then be black. |
| Draw each frame on a canvas, and refuse old ones | Encrypted video cannot be drawn, and the library plays in a site's own element. |

## A second reading

A second reader tried the first idea on the bare element, in two runs of 200 s with six Firefoxes each.

| It is stopped | With this much in hand | Steps back | Stops |
|---|---|---|---|
| By running dry | | 12 | 260 |
| By `pause()` | 0.4 s | 3 | 132 |
| | 1 s | 1 | 531 |
| By a speed of 0 | 0.4 s | 1 | 135 |
| | 1 s | 1 | 259 |
| By a speed of 1/16 | 0.4 s | 5 | 137 |

So the argument above was too strong: stopping early makes it far rarer. But none prevents it, and so it is now a limit.
Stopping early was not built. It would take 1 s of a buffer of 1.5 to 2.5 s, and made half as many stops again, for every Firefox. A canvas was not tried.

**Tests.** `web/test/seeker.test.js`. The audit's `screens_go_forward_and_are_never_late` is unchanged, and so may still fail on a starved machine.
