# 3620. Only the encoder on air was recorded

Found by the sixth and the eighth outside checks, and left open by journals [3101](3101-a-stall-beside-a-second-encoder.md) and [3500](3500-a-waiting-encoder-lost-its-video.md). An encoder that was displaced in a stall went on to deliver video that nothing else had. One that waited for a late encoder lost all of its own if the origin stopped, or if it left.

**Cause.** What was saved was decided by what viewers were to see.

| Option | Judgement |
|---|---|
| Wait for every stalled link, as for a late one | Not built. Viewers would lose up to 8.5 s whenever a link had died. |
| Save the reserves when the origin stops | Not built. A kill still loses them, and one can be twice the disk's queue. |
| Save every encoder all the time | Not built. A backup would double the disk for a whole match. |
| **Save an encoder that is off air while the recording may lack its video** | No change of encoder is altered, and a healthy backup takes no disk. |

**Fix.** The last, in `ingest/encoders/off_air.rs`. An encoder is saved from when it is 6.4 s ahead of the one on air until that has halved. One that was displaced in a stall is saved to the end of the gap, and `--max-feed-lag` beyond. Each begins at the keyframe before what the recording lacks.

Those sessions have 128 added to their input's number, so joins and older programs pass over them. `export` gives them a file of their own. They overlap the match and come out of order, and to splice them in would take a guess at the encoders' delays.

**Tests.** `what_a_prompt_encoder_delivers_after_a_stall_is_recorded_if_its_successor_lacks_it`, `an_encoder_that_waits_for_its_turn_is_recorded_when_the_input_is_ended`, `an_encoder_that_leaves_while_a_late_one_delivers_is_recorded` and `wait_for_a_dead_link_loses_the_second_encoder.py`. `off_air_encoders_video_is_lost.py` kills the origin.

**Cost.** While an encoder is late, those beside it take disk too, which counts against `--retain`. The file apart may only repeat the match. Each connection keeps a copy of its latest group of pictures or more, up to 64 MB. An encoder that is under 6.4 s ahead is still not saved.
