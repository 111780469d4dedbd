# 744. An audience too small to be a quorum

**How it showed.** Two viewers [played half of the stream](592-a-choked-line-seems-faster.md) from an origin whose uplink had fallen to 1.8 copies. Three did so even at 2.5 copies, while twelve missed next to nothing.

**The cause.** The origin lowers its estimate of its uplink only if five children see congestion, so that a few slow or lying ones cannot harm the rest. With fewer it went on sending a copy to each.

**The fix.** An audience of two to four is a quorum, if all of it is heard [and agrees](748-a-small-quorum-must-agree.md). The cut is undone as soon as anyone else is admitted or queued, or asks for a lease. It helps an origin with no standby too.

Here is what the worst viewer played of about 280 generations, in one run each.

| Viewers, and the line | Before | If the standby took over instead | After |
|---|---|---|---|
| 2 on 1.8 Mbit/s | 149 | 273 | 274 |
| 3 on 2.0 Mbit/s | 99 | 271 | 282 |
| 3 on 2.5 Mbit/s | 134 | 273 | 283 |
| 4 on 1.8 Mbit/s | 221 | | 279 |

A lower floor under the estimate changed nothing.

**The cost.** While they are its only audience, two viewers can have the origin send as little as three copies.

**What is left.** Such an audience beside a viewer on a lease is as before.

**The tests** are the last two in `crates/proto/tests/hostile/failover_delivery.rs`.
