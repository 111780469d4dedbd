# 1031. Sound that drifts from the picture

**The problem.** Chromium plays frames of sound one after another, and ignores small gaps and overlaps between their timestamps. A sound card that was 0.5% off moved the sound by 200 to 255 ms in 50 s, and each lost frame by 20 ms more.

| Option | Judgement |
|---|---|
| `aresample=async` | It stretches the sound smoothly, and worked in a trial. But it helps only a ladder. |
| Mend it in the browser | It would cover fragmented MP4 too, but must rewrite chunks in a page that has a limit on its size. Not built. |
| Drop a frame, or add a silent one, where the origin packages sound | One place serves every input but fragmented MP4, with a ladder or none. Chosen. |

A frame is added or dropped once the error has been three quarters of a frame for 24 frames. The wait is for encoders that stamp by the wall clock: with none, their jitter would cost frames all the time.
An error of 0.15 to 1 s is mended at once. A longer one is a pause or a jump, which players already handle.

**Measured** by `sound_drifts_from_the_picture.py`, as the change in the sound's lead over 50 s in Chromium. It is one run, with a load of 70 on 32 cores, which moved the control too.

| Control | 0.5% slow | 0.5% fast | A frame lost every 3 s |
|---|---|---|---|
| 35 ms | 31 ms | 49 ms | 46 ms |

Through a ladder they were 37, 45, 43 and 49 ms. In unit tests of an hour, at seven sample rates from 8 to 96 kHz, the error stays under one frame.

**The cost.** At 200 ppm one frame of 21 ms is dropped or silent every 107 s. Nobody has listened to that. Only what is sent is mended, so an export of the saved input has every frame.

**Not covered.** Fragmented MP4 and carried MPEG-TS are not packaged by the origin, and their drift was not measured.
