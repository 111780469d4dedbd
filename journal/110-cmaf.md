# 110: Carrying CMAF

## The problem

Upload is what a swarm runs short of, and MPEG-TS spends a good part of it on padding, most of all in the low renditions that thin
lines need. It cannot carry Common Encryption either. But MPEG-TS repeats its tables and can be joined anywhere, and MP4 does neither.

## How long a chunk is

Bytes added to 20 s of H.264 at 25 frames a second, with 64 kbit/s of AAC and a keyframe every 2 s:

| | At 1.85 Mbit/s | At 0.45 Mbit/s |
|---|---|---|
| MPEG-TS, by ffmpeg | 5.4% | 15.1% |
| MP4 with a chunk for each frame, by ffmpeg | 3.4% | 14.1% |
| Ours: picture and sound in one chunk, closed at 16 kB or 150 ms, with the initialisation segment at every keyframe | 0.9% | 3.3% |

The usual low-latency setting saves almost nothing. Ours costs up to 160 ms, since a chunk waits for the frame after its last.
That frame also gives the last one's exact duration. A guess would do for steady video, but after a step of over twice the
declared duration a browser drops everything up to the next keyframe.

## Where the initialisation segment goes

| Option | Judgement |
|---|---|
| Its hash in the manifest, and fetched once | A new message, a round trip in every join and switch, and a special case in the log's retention and at the edge |
| In front of every keyframe | 1 kB each time: 0.2% at 2 Mbit/s and 0.9% at 0.5. It is signed with its generation, and the protocol does not change at all |

We took the second. The container is told from a keyframe's first bytes. Nor does the manifest say where chunks begin: after a
skip the reader looks for the 12 bytes with which every `moof` starts, which it must do anyway for damaged input.

## Who packages

ffmpeg would have needed a process for each track of multitrack RTMP, which Debian's cannot read, and a bitstream filter that depends on
a codec not yet known. It also writes the first row or the second, and not the third. So H.264 and AAC are demuxed and packaged in
`crates/media`, with `h264-reader` for the picture's size. RTMP now needs no ffmpeg. Anything else stays MPEG-TS, as before, and
nothing is dropped to make it fit. The MP4 reader is ours because it must leave bytes where they are, for encryption's offsets, and
wants a dozen fields. Both sides have fuzz targets.

## What native players get

A player that reads MP4 from a pipe expects one `moov`. So the viewer remuxes to MPEG-TS, where new parameters come in the stream,
and HLS and catch-up work unchanged. Every jump in the timestamps is closed at the viewer, which also covers a restarted origin.

## What went wrong

- With the jump closed, Chromium still froze for 2.35 s at each return of the encoder: one keyframe interval. Closing a jump leaves a
  small gap in one track. If that is the sound, the browser meets it just after the keyframe, and waits for another. Calling `abort()`
  before a chunk that is not seamless brought it to 0.25 s. A gap in the sound between keyframes still costs the picture up to one interval.
- With no jump to see, the HLS playlist lost its discontinuity marks, and VLC stood still for 6.8 s. [Entry 73](73-an-encoder-returns.md) has the cure.
- The first encrypted stream played only keyframes. ffmpeg 9.0 writes wrong IVs for fragments of sound, and cannot decrypt them itself.
  It writes no `pssh` either, so the page asks for the key named in `tenc`. The test with ClearKey in Chromium has no sound.
