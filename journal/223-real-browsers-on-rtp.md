# 223. What a crowd of real browsers found in the new join

The rig had not been run since browsers took to [RTP](185-rtp.md). We ran 18 browsers on four machines, and then 150 on 26 for 110 s, before the runs that [the results](5351-results-up-to-0.6.md#results-with-real-programs) give.
None of the faults that they showed was in the core, and the simulator could have shown none.

## The player threw away what it had waited for

Of 18 browsers in a swarm with little upload to spare, four showed under a second of video and then jumped 2.6 to 2.9 s. That was all of the 1.2% lost mid-stream, where the forecast had none.

Each had waited about three seconds for its first keyframe while later generations arrived, and so began with 5 s in hand. The player jumped at that much, to cut its delay. The simulator's player never jumps.

| Option | |
|---|---|
| Teach the simulator to jump | The forecast would be right, and the viewer no better off. |
| Jump before the first frame is shown | No hiccup, but the same video is lost. |
| **Jump only at 7 s behind, where the promise needs it** | One rule fewer. The backlog is played at 1.05 times the rate, so such a viewer is up to 3 s further behind, for up to a minute. |

Among the 150, nothing was then lost mid-stream.

## The first calls waited for nothing

The median first picture of those 150 was 2.49 s, against a forecast of 1.86. Browsers 30 ms from the origin took 600 to 750 ms from admission to their first link, which is six round trips or 200 ms.
We traced every call to `RTCPeerConnection` in a newcomer with 14 native parents at that distance and no loss:

| Step | Took, ms |
|---|---|
| Fifteen offers, made side by side, so that the first is ready when the last is | 100 to 145 |
| Waiting for an IPv6 address that this browser does not have | 100 |
| The answers, ICE and DTLS | 220 to 240 |

A browser that answers waited the same 100 ms, though it had been in the swarm for minutes. The wait was [entry 106](106-real-crowds.md)'s fix for offers that lacked their IPv6 address.

Whether we have IPv6 is a fact about the page, not about one connection. The page now asks for its addresses as it joins, and the 100 ms run once, from the first reply. It also describes its connections in turn.
From admission to the first link took 384, 523, 516, 565 and 567 ms before, and 339, 440, 376, 364 and 390 after, on a busy machine.

**Not built.** Spare connections could make their offers ahead of need. A near viewer has no idle time to do it in, and a spare does not know whether it will offer or answer.
From the first video's being appended to the first frame took another 130 to 220 ms, inside the browser.

## The clock runs ahead of the picture

In each full run, two wakes from a freeze showed a picture about 8.5 s old for a moment, as one did at `2105f67`. [Entry 106](106-real-crowds.md) had guessed that such counts were the rig's own reading. **That guess was wrong,**
at least for these. Both freezes lasted under 6 s. On waking, the video's `currentTime` jumped 1.4 s ahead at once, while the frames went on from where they had stopped. The page dated the picture by that clock, made it just under 7.5 s old, and left it uncovered.
After a longer freeze even the wrong date is too old, which is why our test, with 10 s, always passed.

The page now dates each frame by its own `mediaTime`, and keeps an old one covered until another is painted. With freezes of 5.2 to 6.4 s, 3 wakes of 24 showed an old picture before, and none of 72 after.
The runs with 150 have not been repeated since.
