# 4202. No slides under a ladder

**The problem.** ffmpeg holds five pictures or more until others follow. [Fillers and repeats](1033-pushing-slides-through-a-ladder.md) pushed slides through it, and left three bugs.
They worked only for progressive H.264 with no B-frames. A filler could land within a picture, which spoilt 50. The repeats cost a viewer up to 25 pictures at a change of rung, and made rungs begin late with ffmpeg 7.1.

**The choice.** They are deleted, with the filters and the guess at a frame rate that they needed. Slides take few bits, so they need no ladder.

| Input | Now |
|---|---|
| A file | Encoded whole, since ffmpeg reads ahead |
| Live, and its first three steps are each over 0.55 s | Refused, with the cause and the remedy |
| Live, and it turns to slides after motion | A picture that has stopped: the sound goes on, all is recorded, and `slides_held` says so |

| Ruled out, and not built | Why |
|---|---|
| Refusing slides in the middle of a broadcast too | A camera whose link loses most pictures looks the same. To end a piped match for that would lose its sound and its recording. |
| Closing ffmpeg's input at each slide, which frees all that it holds | The next ffmpeg gives no sound before its first picture, which it holds in turn. |
| Passing the encoder's own slides to every rung | They can be joined only at a keyframe, and nothing bounds their size. |

**One rule had to change.** Sound waited for the newest picture that ffmpeg held, so it waited for good behind slides that kept coming. It now waits for the oldest, and for less time. All these ran on a machine with twice as much work as cores.

| Sound waits | Worst delay, motion and slides | Worst delay, a dropout | Viewers who stepped down in a still, and skipped |
|---|---|---|---|
| With fillers, in 0.6.0 | 2.4 to 5.2 s | 4.8 or 5.1 s, in this row and the next | 0 of 4 |
| 3.5 s | 4.9 to 7.0 s | | 2 of 16 |
| 2 s, chosen | 4.7 to 5.2 s | 3.7 s | 0 of 20 |

A viewer can still change rung only at a keyframe. So one that steps down during a still skips until pictures return.

**The cost.** Of 147 pictures of motion mixed with slides, a viewer now got 135 to 142, in five runs of each of four inputs, where H.264 had all. It got 750 or 751 of 751 frames of sound, and the export had every picture.
The last two to five pictures before a dropout of over 2 s are left out, as they always were in H.265. Rungs can differ by one of those.

**The gain.** The picture in two parts has none spoilt. ffmpeg 7.1's late start was not tried again.

**Tests.** `ladder_skips_slides_with_no_word.py`, `ladder_mixes_motion_and_slides.py` and `ladder_damages_a_picture_in_two_parts.py`.
