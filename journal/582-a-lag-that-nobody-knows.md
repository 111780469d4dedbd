# 582. A lag that nobody knows

**How it showed.** A standby that had never heard the origin took over, with a feed that was 4 s late. A viewer who had come 2 s before went back in time.

**The cause.** The standby could not measure its lag. Viewers pass over keyframes that they know by name, but a newcomer knows none from before it came.

**The fix.** Such an origin says in its keyframes that its lag is unknown. A viewer who comes from the other origin then takes no keyframe until 8 s after it last began to play without a gap.
By then it knows every keyframe that a feed which is up to 8 s late could bring again.

Signing a lag of 8 s would have been simpler, but everyone would then have waited that long.

**The cost.** At such a takeover, a viewer who came or skipped in the last 8 s waits out the rest of them. That includes a takeover from an origin of 0.3, which names no keyframes.

**The test** is `a_lagging_standby_that_has_never_heard_the_origin_takes_no_newcomer_back_in_time`, in `crates/proto/tests/hostile/failover_feeds.rs`.
