# 1824. What two encoders sent was played twice

**Found by** the outside check of 0.5.0, in its report on HLS. After a parting, 4 s came twice.

**The cause.** Runs were joined only by a shared keyframe.

**The fix.** [The storyline](1820-one-storyline.md) uses the signed tie and lag too. The joint skips what is in doubt.

**Tests.** The model in `storyline_tests.rs`, `replay_repeats_what_parted_origins_both_sent.py`.
