# 73: An encoder returns

## The problem

When an RTMP encoder reconnected, every tab froze for good while its data still counted as played. [Entry 50](50-ingest.md) had
left the new encoder's timestamps alone, since "players must cope with that", and had tested it with ffmpeg writing to a file, which
does. mpegts.js waits for the new clock to reach the old one. So the tests now read the number of the frame that is on a real screen:
Chromium's, and those of ffplay, mpv and VLC under Xvfb, on the endless stream and on HLS.

## Who mends the timeline

| Option | For | Against |
|---|---|---|
| The origin shifts each encoder's timestamps to follow the last one's | Every player gains, even a television | It cannot help a pipe, whose bytes must not change, or a restarted origin |
| The page finds the jump, and starts a new decoder | Covers those too | Only the page gains |

Each covers what the other cannot, so both are in. The origin also sets the discontinuity indicator, because the codec's settings may
have changed even where the clock runs on.

## SRT

An ffmpeg listener serves one caller, so a restarted encoder had to wait for 3 s of silence from the dead one: a gap of 3.6 s. A
shorter timeout would drop an encoder whose line had only paused. Now the origin holds the port, and forwards to two ffmpegs on
loopback: one has the publisher, and the other takes new handshakes. Whoever the second accepts replaces the first.

Linking libsrt would end "only Rust and a C compiler", since it needs CMake and C++. `srt-tokio` was not tried; it would put a
second parser of strangers' datagrams inside the origin's own process, where a panic costs the match. Keeping ffmpeg, the two
complaints against it are mended: refusals are read from the handshake and not from its messages, and the passphrase goes in by a pipe
and not by its arguments.

## CMAF

A stream that is carried as [CMAF](110-cmaf.md) is mended at the viewer instead, for every kind of player. The origin's shift remains for
encoders whose streams stay MPEG-TS.

## HLS

VLC was the hard case. It polls once in each target duration, and after running dry it waits again for as long as it was late.

| VLC's longest freeze | Replaced at once | After 12 s |
|---|---|---|
| Segments of 2 s | 1.5 to 1.6 s | 3.3 to 3.4 s |
| A request for the playlist is held while the stream has stalled (`cffa57d`) | 1.7 to 1.9 s | 1.3 to 3.2 s |
| CMAF, with no discontinuity marked | 2.2 to 2.6 s | 5.7 to 6.8 s |
| Marked, and followed by four short segments | 2.6 to 4.8 s | 2.7 to 3.6 s |
| Marked, with segments of 1 s | 1.6 s | 2.7 to 3.2 s |
| The same, and the request is held until there is a whole segment of new video | 1.6 to 2.8 s | 2.0 to 3.4 s |
| The same, that segment is only 0.1 s, and a poll that would bring nothing new waits up to a second | 1.6 s | 2.0 to 2.6 s |

VLC's log showed why the last works: it throws away what it fetched together with a discontinuity, and starts on its next poll. With keyframes 2 s apart, every other segment
now begins without one, and a player that starts there waits for the next.

## Measured

The longest freeze after the encoder's return, in seconds, by RTMP / SRT. One run of MPEG-TS with segments of 2 s, on a busy machine.

| | Replaced at once | After 10 to 12 s |
|---|---|---|
| Chromium | 0.4 / 0.4 | 0.8 / 0.8 |
| ffplay | 0.5 / 0.6 | 0.6 / 0.8 |
| mpv | 0.4 / 0.6 | 0.6 / 0.8 |
| VLC | 0.3 / 0.7 | 1.6 / 2.1 |
| ffplay on HLS | 0.3 / 0.7 | 1.6 / 1.7 |
| mpv on HLS | 0.3 / 0.7 | 1.2 / 2.2 |
| VLC on HLS | 1.7 / 1.9 | 1.3 / 2.9 |
