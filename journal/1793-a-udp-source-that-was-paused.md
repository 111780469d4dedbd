# 1793. A paused UDP source was never played again

Found by the third outside check. After a break of 10 s, none of the next 28 s was played. Journal 1783 had caused it.

**Cause.** A sender whose timestamps go on is the same source, so its pause became a lag, and nothing hangs up on UDP.

**Fix.** Nothing makes a sender of datagrams wait, so one with a backlog gains on real time. If it keeps level for 3 s after a silence, its clock begins again. A new session would have cut a group of pictures in the recording.

**Test.** The test in `dating/pause.rs`, and `udp_source_that_pauses_is_never_played_again.py`.

**Cost.** Viewers skip those 3 s. A relay that turns a full TCP link into UDP, with under 2% to spare, passes for paused, as any did in 0.5.0.
