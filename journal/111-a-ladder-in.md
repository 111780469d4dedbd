# 111: A ladder in, and warnings about the input

## One path for three sources

Every source ends as numbered video tracks and one sound, in front of one packager.

| Option for `--ladder` | Judgement |
|---|---|
| An ffmpeg for each rendition | Decodes the input several times, and their keyframes agree only by luck |
| One ffmpeg with an output for each | Needs more pipes than a child can be given without `unsafe`, and the sound is cut differently in each |
| One ffmpeg, writing one MPEG-TS program with a video track for each | One pipe. Each sound frame goes to the same side of a keyframe in every rendition, so a switch neither repeats nor drops any |

We took the last, and so any encoder that sends several video tracks by SRT or UDP has a ladder too. It makes a keyframe every second,
since a viewer whose line has failed must wait for one ([entry 112](112-switching-on-the-screen.md)).

Multitrack RTMP was tried with ffmpeg 9.0, and not with OBS, whose version in Debian 12 cannot send it. Tracks in other codecs than H.264
are left out. Named pipes are opened all at once, because one ffmpeg that writes two opens them in its own order, and each waits for its reader.

## Warnings

They are worked out from what is carried, so they hold for every route. Renditions are compared by when their keyframes came, and not by
timestamps, which separate encoders do not share, and which is not what viewers switch by.

| Warning | When | Why there |
|---|---|---|
| `rare_keyframes` | Over 4.5 s apart | Services ask for 2 s and allow 4. x264's default is 10 |
| `unplayable_codec` | Not 8-bit 4:2:0 H.264, or AC-3 | ffmpeg makes 4:4:4 from a screen or a test picture unless told otherwise |
| `no_sound` | No audio track | It does not listen for silence, which would need a decoder |
| `bursty_input` | A line of 1.5 times the mean rate would queue over 1.5 s of video | A peak over a fixed window cannot tell a large keyframe from 2 s fragments; a queue can |
| `unaligned_keyframes` | Each of two renditions has two keyframes in 20 s that the other lacks | Extra keyframes in only one do no harm |
| `rendition_stopped` | Silent for 4 s while another goes on | |

The thresholds are reasoned, and not fitted to broadcasts.
