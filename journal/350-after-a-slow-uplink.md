# Frozen for 7 s more, after a slow uplink

**How it showed.** The origin's uplink fell to 1 Mbit/s for 20 s. Every app's picture moved again only 7.0 to 7.2 s after it had recovered, where a restart takes about 2 s.

**The cause.** Playout waited for each lost generation until its deadline, although a fresh keyframe was ready behind it. Only browsers jumped ahead.

**The fix.** Every viewer jumps to a keyframe that is ready, once 4 s of video in a row have been broken. After a shorter break it waits as before, since the rest may still come.

**The cost.** A viewer that is that far gone gives up generations that might have come in their last seconds.

**The tests** are the last in `crates/proto/src/viewer/tests/playout.rs`, and the run `slow_uplink` of `audit/promises/check_promises`.
