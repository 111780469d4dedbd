# 1037. Grey slides

**The problem.** The checks of [slides through a ladder](1033-pushing-slides-through-a-ladder.md) counted frames. `ladder_mixes_motion_and_slides.py` compares each picture with its source, and found that slides came out flat grey.

## The repeat came too soon

H.264 limits a picture's size by how long it lasts, and a slide that was repeated after 7 ticks lasted 78 µs. The repeat now comes after 653 ticks, which is still before the next picture at 120 a second.
These are x264's quantiser, of which 51 is the worst, and the size of a noisy slide at 720 lines and 2 Mbit/s.

| | No repeat | After 7 ticks | After 653 |
|---|---|---|---|
| A slide every 2 s | 22, 305 kB | 51, under 2 kB | 30, 75 kB |
| The same after motion | 41, 11 kB | 51, under 1 kB | 31, 59 kB |

Moving the slide earlier would give it more, but nothing in ffmpeg's output would tell the origin which picture to move back.

## ffmpeg 7 forgets the frame rate

From 7.0, `setpts` leaves the nominal rate unknown. x264 then marked video of 180 lines as level 6.2, not 1.3, and its first picture was grey. It is now told 60 a second, which gives level 2.1 there. Telling it 25 would understate the level of faster video.

The change in the option that selects the sound is where we thought: 6.1.2 and 7.0.2 need `0:a:u?`, and 7.1.1 needs `0:a:u:?`.

## What is left

The last picture of motion and the slide after it leave the encoder together. A later rung's copies of both can get the slide's date, where the first rung's have their own.
A viewer who switched there got pictures 236, 286, 236 and 286. Three of 20 viewers got a repeat, and with ffmpeg 7.1 two missed 25 pictures. Of ten viewers of 0.4.0, one got a repeat and two missed 16. Dating each rung by its own pictures should cure the repeat.

With ffmpeg 7.1, later rungs lacked their first picture or their first second in four of ten shows. That is not traced. 0.4.0 with ffmpeg 7.0 did not do it in five.

That last picture of motion is also coarser than the others on a low rung, as it was in 0.4.0. No filler came out in any rung, viewer or export.
