# 7505. A replay had no hours, and lost money

**Found by** the outside check of 0.7.0, screens 1 and 10. "Hours watched" stood still while two fans watched a replay, and "Money saved" fell.

**The causes.** Only the live swarm added hours. And what a replay sends beyond its video, such as pages, headers and the edge's copy, counted against the swarm's saving, though it would be sent with no swarm too.

**The fix.** The time from each viewer's request for old video to its next is watched, unless it is long enough to be a pause. That needs no clock tick, which an idle stream under `serve` lacks. It leaves out what a viewer plays after its last request. The extra bytes stay in the cost, and are now in the cost with no swarm too.

**The tests** are in `rewind/watchers.rs` and `bill/summary.rs`.
