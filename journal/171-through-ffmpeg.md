# 171: Dates, crashes and lost tracks, through ffmpeg

## The problem

The origin treated its own ffmpeg as if that were the encoder. An outside attack on 0.2.0 found three results.

- Output was dated as it left ffmpeg. With ffmpeg short of processor, frames 26 s old were shown while the viewer reported 2 s.
- The end of ffmpeg's output was taken for the end of the input. When ffmpeg was killed, the origin signed the end and exited 0, beside a healthy standby.
- ffmpeg writes AV1 into MPEG-TS as anonymous data, and says nothing. Viewers got a black picture marked live.

## Dating

| Option | Judgement |
|---|---|
| By the last byte that ffmpeg has read from its pipe | Works for any container, but errs late by all that ffmpeg holds: a second of probing, and a frame for each decoding thread |
| By adding up durations on both sides | We and ffmpeg close jumps differently, and each difference would stay for the rest of the broadcast |
| ffmpeg keeps the input's timestamps, and each frame is matched to its arrival | Exact, but we must read the timestamps of each container |

We built only the last. `Splitter` reads MPEG-TS, FLV and fragmented MP4 in any codec, just far enough to find timestamps and keyframes. The keyframes are what a restart needs too.
So a pipe into `--ladder` can no longer be in any other container, which was never documented. Where the timestamps jump, one ffmpeg finishes and another begins.

One mistake: we first dated each read of ffmpeg's output by the frame before it, to err early. After a dropped backlog, that gave the first keyframe the date of the backlog,
so viewers skipped it and lost another second. A keyframe now has its own date.

## A backlog

ffmpeg is behind when input has waited 3 s, not counting the 1.5 s of video that it may hold while it waits for more. Without that allowance, a pause in the input would be blamed on ffmpeg.
We built two answers, and stopped every ffmpeg of the origin's for 250 ms at a time, for 40 s. The figure is how many of 1,000 frames were shown within 8 s, in two runs each on a busy machine.

| ffmpeg runs in between for | Kill it, and start another at the next keyframe (`d1d94ba`) | Keep it, and drop its input up to a fresh keyframe |
|---|---|---|
| 1 ms | 61 and 55 | 60 and 54 |
| 3 ms | 97 and 70 | 176 and 89 |

The first has one rule for everything. The second was no better with almost no processor, and better with a little, since a new ffmpeg must first load, probe and start its encoders.
We kept the second, and kill only an ffmpeg that puts out nothing for about 8 s. The second build also decodes with 4 threads and not one for each core, so the comparison is not quite clean.

| Drill | 0.2.0 | Now |
|---|---|---|
| The machine pauses for 15 s | 193 frames over 8 s old | None; the oldest 3.3 s |
| ffmpeg gets 5 ms a second | 343, the oldest 20.3 s | None; the oldest 6.1 s |
| ffmpeg is killed | The broadcast ends | Nothing for 1.8 s |

The drill first counted 8 late frames that were not. After a skip, a player shows garbled pictures until the next keyframe, and their numbers read as old ones. Each picture now shows a check number too.

## A crash

A crashed ffmpeg is replaced at the next keyframe, or for a file at the place that the schedule has reached. After three failures in a row with no video the origin gives up, and
exits with an error without signing an end. To viewers and to a standby that is a crash, which they already survive.

The origin cannot tell a pipe whose writer crashed from one that has finished, so that still ends the broadcast, unless a standby has input. The page therefore has to come back by itself.
It asks `/status` ever less often, and joins again when that says "live" for the same stream. Simply joining again would replay the last seconds while the old origin lingers, and
keep a whole audience calling the trackers. The answer is not signed, but it only starts a join, in which everything is verified.

## Tracks

ffmpeg lists its input's tracks before its first output. We read that list from its log, which needs no `ffprobe` and works for a live input too. A track that we take must be in a codec
that MPEG-TS has a type for, or the origin stops with an error that names `--ladder`. Every other track is named in a warning, as are those that our own demuxers leave out.
AV1 that arrives already in MPEG-TS cannot be told from data, so there the warning is that the input has no picture.
