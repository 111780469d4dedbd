# 1030. Television feeds

**The problem.** Feeds from broadcast encoders were damaged with no warning, or refused with the wrong one. Each has a script in `audit/cases/media`.
The figures before are from the review of 0.4.0. Those after are single runs with ffmpeg 5.1, on a busy machine.

| The feed | Before | The change | After |
|---|---|---|---|
| 720x576 with pixels of 64:45 | Chromium showed 720x576 | Write `pasp`, and the shown width | 1024x576. NTSC's 8:9 gives 720x540 |
| The same through a ladder | 5:4 | Scale to square pixels | 640x360 |
| 1080i through a ladder | Two balls in 150 of 150 pictures | `bwdif` | In none |
| 180 lines and then 720, through a ladder | 180 for good | Replace ffmpeg at that keyframe | 720, and 200 of 200 pictures |
| A program map of two packets | 7 of 8 languages | Join its packets | 8, and so with the picture listed last in five packets |
| SMPTE 302M through a ladder | 75 of 1,000 pictures | `-max_probe_packets 5` | 400 of 400, with two channels or eight |
| H.265 by Enhanced RTMP | 0 of 500 pictures | Remux it as MPEG-TS ourselves | 500, with a ladder or none |
| 2 Mbit/s padded to 4, with teletext | 3.99 Mbit/s to each viewer | Drop null packets | 2.06 |
| DVB's AC-3 or E-AC-3, or 302M | Silent in browsers, with no warning | Read the descriptors | Named in a warning. MPEG audio, Opus and LATM are heard, and get none |

## Choices

**A rising size.** Always scaling to the rung is one word, but enlarges every small feed, and does nothing for a change from 4:3 to 16:9.
So the origin reads the headers of H.264, H.265 and MPEG-2, and replaces ffmpeg only if its output would be too small, the wrong shape, or combed. A size that falls is scaled up, as before.
Replacing it needs some spare processor. With a load of about 150 on 32 cores, six of eight changes lost 24 to 100 of 200 pictures, and one of two controls lost 43. With a load of 40, none lost any.

**Deinterlacing** holds one picture back, even a progressive one. That would add a frame of delay to every ladder, and undo [1033](1033-pushing-slides-through-a-ladder.md), so it is left out where the headers rule fields out.
A picture for each field would be smoother, but doubles the encoder's work at the same bitrate. It was not tried.

**Sound that browsers cannot play** could be encoded again with no ladder. But apps play it as it is, and are promised the same MPEG-TS. So it is only named, with `--ladder` as the remedy.

**Padding from a pipe or a file** stays, since those are promised byte for byte. It raises `padded_input`. H.264's own filler is not removed.

**AV1 and VP9 by Enhanced RTMP** have no place in MPEG-TS. With an ffmpeg that is too old for them, the encoder is dropped with the codec's name and the release that is needed.

## Found on the way

A feed with teletext and no sound was taken to have sound, and so got no `no_sound`. Sound is now told by its descriptors there too.

No ladder or conversion started with ffmpeg 9.0, in 0.4.0 either, since it refuses `-map 0:a:u?`. It wants `0:a:u:?`, which 5.1 refuses. The origin now goes by the version. We tried only those two, and recall that the change came with 7.1.
