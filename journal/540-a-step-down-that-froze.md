# 540. A step down could freeze the picture for seconds

A later freeze at a step down had another cause: see [681](681-a-step-down-still-freezes.md).

**How it showed.** A test with real browsers slows a downlink from 10 to 1 Mbit/s under renditions of 2, 1 and 0.5 Mbit/s, and allows the picture to stand still for 2 s. It failed now and then.
The lab could not slow a downlink. Once it could, one run in five froze for over 2 s, and up to 8. It depended on how long after a keyframe the viewer stepped down.

**The causes.** All three were in 0.3.

1. **The origin offered a new child nothing for half a second.** A child gets its share at the origin's next tick, but heard of it only with the next keepalive. What had been made meanwhile then came in one burst, of which a thin line lost most.
2. **The viewer could not repair that.** After saturation its budget fell to the stream's own rate, which pushes use up. So the keyframe waited for seconds while half of the line lay idle.
3. **An app threw away the video that it had in hand** when it left the old rendition. That was about a second of the two that it keeps for just this case. A page was spared, since its player holds the video.

**The fixes.** The origin tells a new child of its share at once. The budget is cut no lower than 80% of the line, which still drains the queue. An app plays what it has in hand while it joins the new rendition.

The longest freeze of a lone viewer, in 100 simulated runs each:

| | Browser: over 2 s | Worst, s | App: over 2 s | Worst, s |
|---|---|---|---|---|
| Before | 21 | 6.2 | 23 | 7.9 |
| With the first and the third fix | 0 | 1.2 | 0 | 1.9 |
| With all three | 0 | 0.6 | 0 | 0.6 |

In those runs and the real ones below, the child also booked its share at once, and not at its next tick. We left that out, since with it one test of takeovers failed. Without it, and with a floor of 90% for the budget, the worst was 0.9 s for both.

With real programs on a busy machine, and the fall at a random moment, the longest freezes were these. The worst one before had the same course as in the lab.

| | Before: runs | Worst, s | After: runs | Worst, s |
|---|---|---|---|---|
| Chromium | 12 | 1.1 | 18 | 1.0 |
| Firefox | 3 | 5.0 | 9 | 0.9 |
| An app, with mpv | 3 | 1.4 | 9 | 1.3 |

**What did not help.** Giving the new rendition the old one's estimate of the line made the worst freeze 1.4 s. Smaller bursts of pulls changed nothing. Starting from a newer keyframe lost more video and froze no less.

**What it costs.** The origin sends a new child a few more keepalives. A viewer on a full line may ask for up to 80% of it, where it asked only for the stream. A step down on a line that has halved still skips to a keyframe, and loses a second or two of video.

**Test.** `the_picture_keeps_moving_whenever_a_downlink_falls_to_half_of_the_best_rendition`, in `simulated`.
