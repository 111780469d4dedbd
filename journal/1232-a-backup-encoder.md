# 1232. A backup encoder

## The problem

Whoever showed the key last was the publisher, because the one before might be a connection that had died. Encoders call again when they are hung up on, so two displaced each other 17 times in 55 s.

## Options

| Option | Against it |
|---|---|
| Refuse a second encoder while the first delivers | The backup is not connected when it is needed, and OBS gives up after some tries. |
| A second key for the backup, and the old rule within each key | Two encoders that were given one key, which is what people do, still fight. |
| **Keep all connected, and choose by who delivers** | A newcomer can no longer push a healthy encoder off. |

An encoder that is not on air is parsed, and its last 6 s are kept with the headers that a reader needs. When the one on air has left, or has been silent for 1.5 s, another goes on from its first keyframe after the break.
So the break in the picture is at most one keyframe interval, and not that plus the 1.5 s. An encoder that returns beside its own dead connection is the same case.

- The patience is at least one and a half times the other's own recent pauses. Otherwise two bursty feeds would take turns, and so would any two after a pause of the server.
- Time in which the one on air waits for us, as for a slow disk, is not silence.
- Nothing switches back, since each switch is a glitch, unless one is marked as the backup. That may be a slate, or of lower quality, so it yields after 10 s of steady delivery.

| Two ffmpegs with one key, each calling again after 2 s, for 55 s | Connections by RTMP | By SRT | Changes of encoder |
|---|---|---|---|
| Before | 17 | 18 | One for each |
| Now | 2 | 2 | None |

## What is left

Only the encoder on air is recorded. One that sends sound and no pictures, or a frozen picture, still counts as delivering.
