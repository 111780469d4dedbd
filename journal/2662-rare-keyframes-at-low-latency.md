# 2662. Rare keyframes gave `stream.m3u8` segments with none

**Found by** [a second reading](1055-a-second-reading-of-reports-and-feeds.md).

**The cause.** Its target duration was at most 4 s.

**The fix.** It may be 10 s, as for `master.m3u8`. Such a stream's first playlist comes that much later.

**What is left.** A playlist's target may never change, and this one has a single name. So keyframes that grow rarer still give segments with none.

**Tests.** `low_latency_segments_begin_at_keyframes_that_are_6_s_apart`.
