# 5503. mpv after a break

**The problem.** On an app's HLS, mpv stood still for 2.7 to 3.0 s when an encoder returned after 12 s, where 3 s are allowed. So its test failed now and then, as it could before apps woke every 16 ms.
mpv waits for a second of video in hand. The first two segments had 1.15 s, which was seldom enough, so it waited for a third of a whole second.

Each cell is the longest still after 12 s away, by RTMP and by SRT. The first row has three runs, and the others one.

| The first segments, s | mpv | VLC | ffplay |
|---|---|---|---|
| 0.1, then 1.05, as it was | 1.1 to 2.9, 2.8 to 3.0 | 1.9 to 2.3, 2.5 | 1.1 to 1.7, 1.7 |
| 0.1, 1.3 | 0.9, 3.0 | 2.3, 2.4 | 1.8, 1.9 |
| 0.1, 0.4, 0.4, 0.4 | 2.3, 1.8 | 1.6, 2.5 | 0.8, 1.3 |
| 0.1, 0.6, 0.6 | 2.4, 1.9 | 1.6, 2.5 | 1.3, 1.4 |
| **0.1, 0.8, 0.5** | 0.9, 2.2 | 2.3, 2.4 | 1.1, 1.2 |

**The cost.** After an encoder is replaced at once, VLC can run dry a few seconds later: for 1.8 s in that run, where it had been under 1 s by RTMP. With three of 0.4 s it was 2.3 s.

**Four more runs** shared the machine with builds and browsers. In three, mpv stood still for 2.0 to 2.4 s and VLC for 1.6 to 2.7. In the fourth, by SRT, every player was about 1.1 s later, and mpv's 3.5 s and VLC's 3.8 failed the test.

**It was reverted** (it is `f6d8db32`). In two of three runs of the whole suite, on a machine whose host was stealing its time, VLC stood still for 4.2 s when the encoder was replaced at once.
[Journal 73](73-an-encoder-returns.md#hls) had seen that with short segments, and I should have heeded it. So mpv was again within 0.3 s of its limit, until [journal 5601](5601-polls-that-just-missed-a-segment.md).
