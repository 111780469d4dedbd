# 1036. Replacing ffmpeg at an advert

**The problem.** [A change of size or aspect](1030-television-feeds.md) needs another ffmpeg, and on a busy machine that lost 24 to 100 of 200 pictures.
`ladder_loses_pictures_at_adverts.py` changes the aspect three times, 4 s apart. For a busy machine, it has each ffmpeg take 1.8 s to start and as long to exit. It showed two causes.

- The origin waited for one ffmpeg to exit before it started the next. Together the waits passed the 3 s after which input is dropped as a backlog. Now they overlap, and the outputs are still read in order.
- MPEG-TS often has sound a little behind its picture. That went to the new ffmpeg, whose sound from before its first picture was dropped: 0.2 s at two of the three changes. Now it is kept.

| One run each | Pictures sent, of 400 | Frames of sound, of 751 |
|---|---|---|
| Before | 400 | 730 |
| After | 400 | 753 |
| Before, with a slow ffmpeg | 177 | 293 |
| After, with a slow ffmpeg | 400 | 753 |

Each encoder begins with one frame of its own, which has the time of the last frame before it. So nothing drifts.

**What is left.** An ffmpeg that takes over 3 s to start still loses pictures. A PES packet of sound that straddles the keyframe is split between the two.
