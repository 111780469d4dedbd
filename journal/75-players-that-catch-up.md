# 75: Players that catch up

## The problem

We reported the delay at the hand-over to the player. After a stall the viewer wins delay back by handing over 4 to 10% faster than
real time, but mpv, VLC and ffplay play at their normal speed, and only buffer the difference. In `club` that made a reported median
of 1.6 s into 2.3 s on the screen, and a p99 of 4.4 s into 6.3 s.

## Options

| Option | Judgement |
|---|---|
| Report the running maximum | Honest, and nobody's picture is any sooner |
| Rewrite timestamps to run fast | Breaks the sound, and the bytes |
| Ask each player for its buffer level | Three interfaces, and ffplay has none |
| Work the level out from what it was given and when | One model for all three |

We took the last. mpv and VLC are told on their standard input to play 10% faster while over 0.6 s is in hand, until 0.2 s is. ffplay
cannot be told, so it is not given the rest of a group of pictures once its buffer will last to the next keyframe. The status line adds
the level to the delay.

## Measured

Seconds from the encoder to the screen, read from the screen, around a 4 s pause of the viewer. One run.

| | Before | 4 s after | 25 s after | 45 s after |
|---|---|---|---|---|
| Reported hand-over | 0.4 | 4.4 | 2.6 | 1.4 |
| mpv | 1.3 | 5.0 | 3.4 | 2.2 |
| VLC | 2.0 | 5.6 | 4.1 | 2.9 |
| ffplay | 1.0 | 5.0 | 3.6 | 2.2 |

The steady difference is the encoder, the remuxer and the player's own decoder, which no viewer can see.

The README's `| ffplay -` took 5 s to show a picture, because ffplay studies that much of a pipe. With `-analyzeduration 1M` it takes 1.8 s.
