# 5601. Polls that just missed a segment

**The problem** is that of [journal 5503](5503-mpv-after-a-break.md): on an app's HLS, mpv stood still for 2.5 to 3.1 s after an encoder's return, where 3 s are allowed.

**The cause** showed in a trace of its requests. ffmpeg polls again after the length of the last segment, which after a break is 0.1 s. That poll was held for a second and answered with nothing new,
0.2 to 0.3 s before the next segment was ready. ffmpeg then slept for half a second.

Each row is ten returns after 12 s, five by RTMP and five by SRT, with the variants side by side on one origin, on a busy machine. The figures are seconds from starting the encoder's program.

| | mpv's longest still | Judgement |
|---|---|---|
| As it was | 2.5 to 2.9 in eight | In the other two it had enough old video to go on with |
| **A poll may be held for 2 s** | 2.2 to 2.6 in eight | No segment changes |
| That, and segments of 0.1, 0.8 and 0.5 s | 1.1 to 2.9 | |
| That, and six segments of 0.3 s, only after a stall (`8c741dd3`) | 1.1 to 2.4 | It moves the wait. In a second run ffplay ran dry later for up to 2.6 s, where it had 1.7, and VLC for 2.8, where it had 2.5 |

The 2 s count from the player's last playlist. VLC polls a second after that, so it is held as long as before.

**The test** counted 0.3 to 0.5 s in which a busy machine loads ffmpeg, and took the screens for frozen until the origin had announced the encoder, which by SRT is 1.5 s. It now loads the encoder beforehand and watches throughout.

## What is left

- VLC's first new picture still takes 3.3 to 3.8 s. It shows the end of the old video meanwhile, so its longest still is 2.0 to 2.7 s.
- Once VLC has been given video a few seconds late, it keeps that much more in hand for good. After one absence of 4 s, each later return cost it a still of 3.4 to 6.5 s, with any of these designs.
