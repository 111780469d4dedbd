# 3500. An encoder that waited for its turn lost its video

Found by the eighth outside check. While the origin waited for a late encoder's dead link, a second encoder lost 10 s if it or the origin was stopped, and 6 s at 16 Mbit/s with no further fault. [Journal 3101](3101-a-stall-beside-a-second-encoder.md) had caused it. The wait for ffmpeg in [journal 3102](3102-a-loop-lined-a-backup-up-wrongly.md) had the same hole.

**Cause.** Its reserve was the only copy. That held 32 MB however long the wait, and went with the connection.

**Fix.** One that leaves while the encoder on air is silent or gone keeps its turn, ahead of any that came later. Putting it on air at once would have cost the backlog of a link that had only stalled. A reserve has 8 MB more for each second of lag or silence.

**Left open,** until [journal 3620](3620-off-air-video.md). A reserve does not outlast the origin, since only the one on air is saved. Nor is it kept if its encoder leaves while the late one delivers. Journal 3101 stays, because its bug took one stall, and this takes a dead link and a stop within 10 s.

**Tests.** `an_encoder_that_leaves_while_a_dead_link_is_waited_for_is_recorded`, `an_encoder_that_leaves_while_it_is_being_lined_up_is_recorded` and `a_reserve_has_room_for_the_wait_for_a_dead_link_at_16_mbit_s`. `wait_for_a_dead_link_loses_the_second_encoder.py` still fails for the stopped origin.

**Cost.** Beside a late encoder, a reserve can take 256 MB. One that has left counts as connected until its turn.
