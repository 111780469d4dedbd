# 3830. A join dropped video after a hold-up

**Found by** the tenth outside check. Each origin had an encoder. The first was paused, or its link stalled for 8 s, and its connection then ended. The joined export lacked 7.5 s that the standby had saved. 0.5.0 does so too.

**Cause.** Groups are dated by their arrival. The held-up end of a take seemed to last until it had come, so all that the other encoder had sent by then was taken for a copy. The last group was cut by arrival too.

**Fix.** Before a join, `late_ends.rs` dates such an end by its timestamps, from the promptest of the last 30 groups. It is then cut by its timestamps too. An end whose keyframe both folders have is left alone.

Dating every group so was not built. An encoder's clock drifts over a match, and joins of one encoder's copies do not need it.

**Tests.** `an_end_that_was_held_up_does_not_cover_what_the_other_encoder_sent_meanwhile`, and `ingest/join_drops_video_after_a_hold_up.py`, which now loses nothing.

**Cost.** A source that paused with no step in its timestamps looks held up. If nothing lines the folders up, the join can repeat that long.
