# 526. Viewers could not keep up with a distant edge

**How it showed.** At 200 ms and 5% loss, browsers on 100 Mbit/s lines played 97% of a stream whose rate swings.

**The cause.** A viewer fetched two objects at once, which is 1.1 s of the stream. Over such a path a fetch takes about that long, so it could never catch up after a busy scene.

**The fix.** While fetches take over 0.7 s, one more may be under way. On 6 seeds they played 99.9% or more.

**The cost.** On a line that is too slow for the stream, three fetches share it and not two.

**Tests.** `viewers_keep_up_with_a_distant_edge_over_lossy_tcp` in `simulated`.
