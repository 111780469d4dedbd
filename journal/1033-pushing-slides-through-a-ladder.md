# 1033. Pushing slides through a ladder

**The problem.** ffmpeg holds its last pictures until more come, and all that it put out was dated by them. So viewers skipped [slide shows](825-slides-through-a-ladder.md), and [the sound over a dropout](823-a-ladder-and-a-still.md).
There are two places that hold pictures, and the sound needed a date of its own.

## The decoder

Once sound has gone on alone for half a second, the origin adds 16 fillers: a delimiter, and a slice that names a parameter set which does not exist. Each passes for a picture until it is decoded, and is then thrown away.
When every picture is due, the fillers also end the sequence, which frees those that wait for B-frames.

ffmpeg 5.1 with four threads was given 85 of 150 pictures, then the fillers, and the rest 4 s later. These are the pictures that it held meanwhile, with no encoder after it.

| | No filler | Fillers | With an end of sequence |
|---|---|---|---|
| MPEG-TS | 5 | 0 | 0 |
| MPEG-TS with B-frames | 7 | 2 | 0 |
| FLV | 3 | 0 | 0 |
| FLV with B-frames | 5 | 2 | 0 |

All 150 were intact by MD5. Where an end of sequence fell among a run of B-frames, two of those were lost, which is why it waits until they would be late anyway.
One decoding thread would help only FLV with no B-frames, and slow every other stream.

## The encoder

We guessed that this was all, and the old script passed, with 1,155 of 1,220 frames of sound. Other slide shows still played nothing. x264 holds one picture too, since it [shares out bits by each one's duration](437-a-ladders-frame-rate.md).
So filters now repeat a slide 7 ticks after itself. The origin takes the repeat out again, and the picture after it is a keyframe.

| Way to repeat a picture | Result with ffmpeg 5.1 |
|---|---|
| `untile` | Ran at half speed when the sound had stopped: 75 pictures where 264 were due. An old test caught that. |
| `stereo3d`, `separatefields` | Each holds one itself. |
| `telecine` | Loses the timestamps. |
| `framepack` | Holds none. It marks the video as 3D and doubles its nominal rate, and both are undone. Chosen. |

`settb` and `setpts` after it fell behind in the same way, until they were listed first in the graph. The graph gives the same pictures with ffmpeg 9.0.

## The sound's date

Sound over a still is now dated by its own arrival, once no picture that was due before it is held. If one is held for 3.5 s, it is given up, and dropped when it does come out.
That was ruled out while a ladder's output was the only recording. The input is now saved as it came.

## Measured

Frames of sound that a viewer played, of 1,220. Each is one run, on a busy machine.

| Input | 0.4.0 | Fillers and the date | With the repeat |
|---|---|---|---|
| A dropout of 12 s, by RTMP | 930 | 1,219 | 1,219 |
| The same in H.265, interlaced, or in MP4 | | All but one at most, and 2 to 6 pictures fewer | The same |
| A slide every 2 s, by RTMP | 26 | 1,219, from 4 s in | 1,220 |
| The same by UDP | | 0 | 1,219 |
| A slide every 5 s, by RTMP | | 26 | 1,220 |

**The cost.** Each ffmpeg's second picture is a keyframe, since its first may have been a slide.

## What is left

Slides are still held if they are in another codec or in MP4, which get no fillers, or are interlaced, or have B-frames. At one in 2 s, viewers played no sound in H.265 or with B-frames by UDP, 897 frames if interlaced, and with B-frames by RTMP 1,125 twice and none once.
The origin warns with `slides_held`, if there is sound. `ladder_skips_slides_in_h265.py` shows it.
