# 172: Captions, languages and cues

## The problem

Captions and a second language vanished without a word. The page showed neither, `--ladder` kept one sound track, and `emsg` boxes and SCTE-35 were dropped.
Live captions are required by WCAG 1.2.4, and sites insert advertisements by those cues.

## One way to carry each

| What | In the swarm | In the browser |
|---|---|---|
| CEA-608 | In the H.264 pictures, where the encoder put it. x264 copies it through a ladder. | The core picks out the byte pairs in display order, and `@svta/cml-608` decodes them into a text track. |
| Languages | Every sound track in every chunk | The core removes all but one. |
| SCTE-35, `emsg` | An `emsg` box before a chunk | An event |
| WebVTT | The same box, under a scheme of our own, repeated at keyframes while the cue shows | A text track |

All of it is inside the signed generations, so the protocol did not change.

**Languages.** A swarm for each language would save 64 kbit/s a track, but would split the audience and add a join to each change. Chromium and Firefox
let a page choose among a stream's sound tracks only behind a flag, so the browser must be given just one. We write `free` over the type of each unwanted `trak`, `trex` and `traf` box. No offset moves,
so that works for an encoder's own MP4 too, and a change of language is only a new initialisation segment at the next keyframe.

**Subtitles.** The standard way is a `wvtt` track. ffmpeg cannot write one, MPEG-TS and RTMP have no place for it, and no browser reads it through Media Source Extensions, so it would have been a format
that only we write and only we read. We take WebVTT as text, from a file or a pipe, and reuse the box that cues need anyway.

**Cues through a ladder.** ffmpeg does not carry them, so they go round it. That is simple only because it [keeps the input's timestamps](171-through-ffmpeg.md).
A native viewer shifts timestamps to close gaps, so it rewrites each cue's `pts_adjustment` to match.

## Who packages MPEG-TS

MPEG-TS from a pipe is carried byte for byte, and mpegts.js gives us none of these tracks on the timeline that it plays. We built two ways round that. Both passed the same test in Chromium.

| | The page's download, gzipped | For the broadcaster |
|---|---|---|
| Before | 378 kB | |
| The browser turns MPEG-TS into CMAF with the origin's packager, if it has such tracks | 417 kB, and about 4 kB more before we trimmed it | Nothing to do |
| The origin does, given `--repackage` | 391 kB | One flag, for a pipe or an MPEG-TS file only. A warning asks for it. |

The first is kinder, but breaks the page's limit of 400 kB, and every viewer of every stream would wait for code that few need. Optimising those crates for size saved under 2 kB. We took the second, which also
makes the stream 4 to 10% smaller. The first was never committed, because it fails the build. It would become the better one if it replaced mpegts.js.

## Measured

The test's clip has a number in every picture, a caption and a cue every 2 s, B-frames, and a different tone for each language. In Chromium, directly and through a ladder's lower rendition,
the median caption, subtitle and cue begins within 1.5 frames of its picture, and the tone changes with the menu. Firefox shows the captions and plays on through a change of language; its sound was not heard.
No stream from a broadcast encoder has been tried, nor Safari.

A mistake on the way: a file's subtitles were first placed by when the video arrived, as a pipe's are. The first video is dated early on purpose, which would have shifted every cue. They now go by the video's own clock.

The room was tighter than we thought. Together with the next change to the core, the page came to 403 kB and did not build. The standard library's sort is compiled once for each comparison,
and sharing one copy among four of them brought the page to 397 kB. The next large saving is mpegts.js, which is three quarters of the script.
