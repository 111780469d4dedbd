# 50: Taking video from an encoder

## The problem

Broadcasters have OBS, which speaks RTMP and SRT. Whoever can publish gets their video signed with the origin's
key, so a wrong key must be refused, and the code that a stranger can reach must not be able to stop the origin.

## RTMP

| Option | What I found |
|---|---|
| `ffmpeg -listen 1` | ffmpeg 5.1 takes any key. With a wrong one it warned, and wrote 713 kB of the stranger's video. It also serves one connection at a time. |
| `scuffle-rtmp` 0.2.3 | Read, not run. Its AMF decoder reserves as many elements as a message claims to hold, before any key is shown, and a failed allocation aborts the process. |
| `rml_rtmp` 0.8 | Old, but so is RTMP. It does no I/O, and leaves the key to us. Its AMF decoder recurses without a limit. |

I took `rml_rtmp` and fenced it. A stranger may send 12 KiB, on a thread with a 16 MiB stack; with that limit
lifted, the test's nested command overflowed the stack and killed the origin. At most 64 strangers are kept, and the
oldest is dropped for a new one, so idle connections cannot keep the encoder out. At first that list kept refused
connections open, and a stranger that was still writing hung; one run of the test in about fifteen showed it.

Messages go to ffmpeg as FLV, to be repacked as MPEG-TS. ffmpeg and GStreamer have both published this way; OBS
itself has not been tried.

## SRT

ffmpeg listens, and its libsrt checks the passphrase. It runs with `-f data` on both sides, so it neither probes nor
remuxes. The price is that the passphrase is on its command line.

An ffmpeg that waits for a caller writes nothing, so it would not notice that its origin had been killed, and would
keep the port from the next one. Linux's parent-death signal needs `unsafe`, and is Linux's alone. Instead a line of
shell waits on a pipe from the origin, and kills ffmpeg when that closes.

## Coming back

Each visit of an encoder is read afresh, from its first keyframe. Its timestamps start again, and are left alone:
players must cope with that after an origin's restart anyway, and the HLS playlist marks the break.

One viewer on loopback, with a busy machine, and ffmpeg killed and started again at once, three times:

| | From starting ffmpeg to the viewer's first byte | Gaps in the viewer's output |
|---|---|---|
| RTMP | 1.0 s | 0.4, 0.3, 0.4 s |
| SRT | 0.9 s | 3.5, 3.6, 3.6 s |
| UDP | 0.8 s | 4.1, 4.1, 4.1 s |

RTMP is quick because a newcomer with the key displaces the old connection. The others wait for 3 s of silence.

## Dating the input

Input used to be dated when the network thread took it. After the origin was paused for 10 s, what had waited in the
pipe looked new, and viewers played it more than 8 s after it was made. My first test paused it for 7 s, and passed
without any fix, since viewers on loopback add less than a second.

Dating by the stream's own clock was the first idea, but an encoder that once fell behind would then look late for
ever. [Entry 23](23-late-plays.md) says how it is dated now.
Time spent before the origin's pipe or socket, in the encoder or the network, is not counted.
