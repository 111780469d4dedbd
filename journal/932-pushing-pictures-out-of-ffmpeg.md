# 932. Two ways to push pictures out of ffmpeg, and neither works

With `--ladder`, viewers skip [a slide show](825-slides-through-a-ladder.md#what-is-left) and [the sound over a long still](823-a-ladder-and-a-still.md#what-is-left), because ffmpeg holds its last pictures until more come.
So the origin might give it more. Two kinds of filler were tried on ffmpeg 5.1 alone, with the ladder's four threads, and not in the origin.

It was given 85 pictures of H.264 in MPEG-TS, and then eight fillers. We counted the pictures that it had not decoded 12 s later.
Then the whole stream of 150, with the fillers in it, was decoded and compared by MD5. Each case was run once.

| The last picture | Filler | Still held | Intact, of 150 |
|---|---|---|---|
| A keyframe | None | 7 | 150 |
| | That picture again | 0 | 150 |
| | A slice that names no known parameters | 2 | 150 |
| A P-frame | None | 7 | 150 |
| | That picture again | 0 | **85** |
| | The slice | 2 | 150 |
| In a stream with B-frames | None | 9 | 150 |
| | That picture again | 1 | 150 |
| | The slice | 5 | 150 |

**Repeating a P-frame gives wrong video** up to the next keyframe, since its changes are made again. That is worse than a skip, and a camera can drop out at any picture.
The slice harms nothing, but leaves pictures behind, and one is enough to date all that follows too early.

Repeating does work where each slide is a keyframe, which is what the encoder is advised to do. In the origin it would need new timestamps in three containers,
and would have to be undone if the next picture came with an earlier one. That was not built.

Nothing was changed. Both bugs are skips: the recording has the pictures and the sound.
