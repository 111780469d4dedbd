# 4750. Pictures that ffmpeg holds

**The problem.** ffmpeg holds five pictures or more until others follow: in the demuxer, the parser, each decoding thread, the reordering, the deinterlacer and x264.
[Fillers](1033-pushing-slides-through-a-ladder.md) freed them only in progressive H.264 with no B-frames, and [without those](4202-no-slides-under-a-ladder.md) viewers missed 5 to 12 of 147 pictures.

**The principle.** Only the end of its input makes ffmpeg give up everything, in every codec. So when the picture stops, a short-lived ffmpeg is given the input again from a keyframe, and encodes just the pictures that are held.
The ladder's own goes on with the sound. Its pictures are taken again from its next keyframe, and any before that are made up in the same way.

| Ruled out, and not built | Why |
|---|---|
| Repeating decoded pictures between a decoder and the encoders | Of the pictures held, all but one are in the decoder, which has no picture to repeat until it lets go. |
| Pushing them out by giving the same ffmpeg its group again | A keyframe also frees a picture that waits for B-frames, and those would come too late. |
| Replacing the ladder's ffmpeg at each still | Its sound would restart with each slide, and the next has none before its first picture. |

| Choice | Why |
|---|---|
| A picture goes on only when every rung has it | ffmpeg lets the first rung out a picture early, and rungs would then get keyframes in different places. It also gives all copies one date, so the code for that has gone. |
| With B-frames, only pictures up to the last decoding time | No picture that is still to come is shown before that, so none is lost, whatever the clocks say. |
| The first try stops at any damage | A picture in two PES packets looks whole after the first. If a try without the last picture fails too, the damage is elsewhere. |
| The same size and level as the ladder's own | Other parameter sets would make players begin again. |
| Over a still with sound, the picture is repeated as a keyframe every 2 s | Viewers start and change rung only at keyframes. It is encoded once. |
| An ffmpeg that has no first picture gets its pictures again | It writes no sound before that. The repeats have old times, and its own pictures are not trusted until they are past. So an input of only slides is no longer refused. |

## Measured

Each is one run of real programs, on a machine with twice as much work as cores.

| Pictures that a viewer missed, of 150 that mix motion and slides | Before | Now |
|---|---|---|
| H.264 in open groups | 12 | 0 |
| H.264 with intra refresh | 12 | 0 |
| H.265 | 8 | 0 |
| Interlaced MPEG-2 with B-frames | 7 | 0 |
| H.264 with no sound | 0 | 0 |

Through three rungs, by RTMP and UDP, with and without B-frames, every rung and viewer had all 147 pictures, and 750 or 751 of 751 frames of sound. None of 20 viewers who climbed meanwhile missed a picture.
In a still of 16 s, keyframes were 2.1 s apart where they had been 16.6, and a viewer who came in its middle heard 12.5 s where it had heard 2.6.
The climbing viewers, the five kinds of input and the input of only slides did as well with ffmpeg 7.1.1, and no rung began late.

**The cost.** A slide is later than motion by 0.55 s and one short run of ffmpeg. A silent feed that comes in bursts over 0.55 s apart gets such runs too, and the keyframes that they begin with.
