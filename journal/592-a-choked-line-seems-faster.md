# 592. A choked line seems faster than it is

**How it showed.** An origin should be [replaced](583-an-origin-that-reaches-nobody.md) if under 1.5 copies of the stream get through its uplink. With a stream of 1 Mbit/s, one on a line of 900 kbit/s was once not replaced within 14 s.
On lines of 1.2 and 1.5 Mbit/s it kept its place for all of 40 s, while a viewer played under half of the stream.

**The cause.** The origin's measure of its line is the best of several bursts, and is raised by the loss that paths are assumed to have anyway. For the line of 1.2 Mbit/s it mostly read 1.5 to 2.2.

**The fix.** The limit allows for that, and is 2.3 copies as measured. Here is what one viewer played of about 280 generations, in one run each.

| Line | Of 2 viewers, before | After | Of 4, before | After |
|---|---|---|---|---|
| 1.2 Mbit/s | 88 | 268 | 136 | 276 |
| 1.5 Mbit/s | 118 | 250 | 114 | 257 |
| 1.8 Mbit/s, not replaced | 146 | 149 | 252 | 261 |
| 2.2 Mbit/s, not replaced | 281 | 281 | 281 | 281 |

No origin was replaced for a crowd of 60, or because half or all of its viewers lost 70% of their large packets.

**The cost.** With 12 viewers, who pass more on, a line of 1.5 Mbit/s had been enough. That origin is now replaced too.

**What is left.** An audience of two plays half of the stream from a line of 1.8 copies, and the origin keeps its place. [Journal 744](744-too-few-for-a-quorum.md) has the cause.

**The test** is `so_is_one_whose_uplink_carries_little_more_than_one_copy`, in `crates/proto/tests/hostile/failover_delivery.rs`.
