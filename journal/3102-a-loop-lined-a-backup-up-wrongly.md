# 3102. A holding loop lined a backup up wrongly

Found by the sixth outside check. After a loop of 5 s before the kick-off, a change of encoder played 89 to 141 pictures of the match twice. [Journal 2608](2608-lining-up-by-decoding.md) had caused it.

**Causes.** One probe of 3 s that fitted was believed, though the true delay was out of its sight. And the answer was kept for good, though it came from a film and not from the camera.

**Fix.** A delay is judged by all that it implies: each second of picture and of sound, for as long as the two would overlap. It is believed only if every other within `--max-feed-lag` has been tried, and fits clearly worse. Otherwise viewers skip, as they do with a slate.

| When to decode | Judgement |
|---|---|
| Beforehand, and again now and then | Two encoders that each play their own copy of an opening film give a sure answer, which is not the camera's. |
| **At the change** | It goes by what was just on air, and costs nothing until then. |

Comparing the sound's loudness failed. It would be cheaper, but two codings of white noise correlated by only 0.66, and two of a steady tone by 0.4, because of one encoder's glitch. So the waves below 500 Hz are compared, and each second may slip by 30 ms.

**Tests.** Those in `ingest/likeness.rs`, and `holding_loop_lines_a_backup_up_wrongly.py`.

**Cost.** A change between unlike encoders after a failure waits for ffmpeg. If that takes over 3 s, viewers skip 8 s. On an overloaded machine, one change took 2.2 s, and of five at once all skipped.
