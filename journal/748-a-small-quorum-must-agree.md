# 748. A small quorum must agree

**How it showed.** Two or three viewers reported congestion that was not there, and passed no video on. The one honest viewer beside them then missed half of the stream or more.

**The cause.** [An audience of two to four](744-too-few-for-a-quorum.md) had been made a quorum, and the origin went by its median. A newcomer undid the cut, but the liars outvoted it at once and made another.

**The fix.** Fewer than five children have the estimate cut only if each of them sees the queue or the loss. Small audiences on a line that is really thin still play.

Here is what the honest viewer played of about 280 generations, in one run each.

| Liars | Before journal 744 | After it | Now |
|---|---|---|---|
| 2 | 283 | 144 | 270 or more |
| 3 | 288 | 82 | 270 or more |
| 4 | 2 | 2 | Still under 270 |

**What is left.** Four liars and one honest viewer are the usual quorum, in which the median decides. With eight honest viewers, the same four did no harm.

**A trial.** We had all of a server's children agree while they were fewer than ten. The honest viewer then played 293 generations, against 8. Five or eight viewers on a line of 2.5 copies played 280 or more either way, even if one denied the congestion.
We have not kept it. It only raises the number of liars to nine, and lets one child veto a cut that the rest need. That veto was not tried on thinner lines or at a relay, and the change has not been through the simulated suite.

**The tests** are the last two in `crates/proto/tests/hostile/failover_delivery.rs`.
