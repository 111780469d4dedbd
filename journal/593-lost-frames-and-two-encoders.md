# 593. Lost frames were taken for a lag

**How it showed,** in a unit test. With [two encoders](588-two-encoders.md), the standby's feed lagged by 2 s and then lost a second of frames. The standby took the lag for 3 s, so a takeover would have dropped a second too much.
If it is the origin's feed that loses them, the error is the other way, and video would be played twice.

**The cause.** The fit is over the last thousand frames, so long after a loss it still lines up those from before. But the lag was read from the very latest pairs, which the loss had put out of step.

**The fix.** The lag is the median over the last 150 frames, and only if those have three quarters of the whole fit. Otherwise the last lag stands.

**The cost.** A lag that really changes is followed only once it has held for 75 frames.

**The test** is `frames_that_one_feed_has_lost_are_never_taken_for_a_change_of_lag`, in `crates/proto/src/origin/stream/frame_sizes.rs`.
