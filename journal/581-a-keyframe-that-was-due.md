# 581. A keyframe that one feed lost

**How it showed.** The origin's feed lost one keyframe and nothing else, and the standby took over at its own copy. Viewers had played on past it, and went back by up to half a second.

**The cause.** Two origins date one frame up to 0.4 s apart. So a viewer takes a keyframe that is dated just before its last play for the next one, unless it has reason to think that it has passed it.
A gap in the dates is such a reason, but one lost frame leaves none.

**The fix.** An origin with a partner notes the interval between keyframes, once that has been the same twice in a row. If a frame comes where a keyframe was due, it begins a new generation there, and marks it.
Viewers treat the mark as they do a keyframe.

We first had viewers work out the interval for themselves. The test still failed, because the last generation that they played began before the keyframe was due, and ended after it.

**The cost.** A keyframe that is late causes one more small generation. If the origin is lost just then, viewers lose one more keyframe interval. A feed with no steady interval is not helped.

**The tests** are the last two in `crates/proto/tests/hostile/failover_feeds.rs`, and the one in `crates/proto/src/origin/stream/cadence.rs`.
