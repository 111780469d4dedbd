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

## HLS

After a 12 s absence VLC on HLS stood still for 3.3 and 3.4 s, since it hears of a segment only at its next poll. Now a request
for the playlist is held while the stream has stalled, and answered when video comes.

## Measured

The longest freeze after the encoder's return, in seconds, by RTMP / SRT. One run, on a busy machine.

| | Replaced at once | After 10 to 12 s |
|---|---|---|
| Chromium | 0.4 / 0.4 | 0.8 / 0.8 |
| ffplay | 0.5 / 0.6 | 0.6 / 0.8 |
| mpv | 0.4 / 0.6 | 0.6 / 0.8 |
| VLC | 0.3 / 0.7 | 1.6 / 2.1 |
| ffplay on HLS | 0.3 / 0.7 | 1.6 / 1.7 |
| mpv on HLS | 0.3 / 0.7 | 1.2 / 2.2 |
| VLC on HLS | 1.7 / 1.9 | 1.3 / 2.9 |
