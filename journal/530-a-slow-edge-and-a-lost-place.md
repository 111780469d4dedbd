# 530. A slow edge cost a viewer its place

**How it showed.** In the audit's `ailing` broadcast, the edge was slow for 15 s. A viewer with no UDP was told that its connection was too slow, was queued, and never played again.

**The cause.** Slow fetches stopped it for 10 s, and [they no longer do](542-a-slow-server-is-not-a-slow-line.md) unless the origin is slow to answer too.
But any viewer that had stopped gave its lease back. Its place is then kept for only 3 s, so it came back as a newcomer.

**The fix.** One that has a place lets its lease run out, so the place is kept for 25 s more.

Testing that showed a fault in the other fix. A viewer that falls behind reads the origin's clock again, and took that round trip for the usual one. So a line that had become full was never said to be too slow.
It now compares with the least round trip that it has seen to that run of the origin.

**The cost.** Its share of the budget lies idle while it is stopped.

**What is left.** After two failed trials it stops for 40 s, which may be longer than its place is kept.

**Tests.** `a_viewer_whose_line_is_full_is_told_so_and_keeps_its_place_on_the_edge`.

The test of a slow edge had begun to pass with [a longer pipeline](526-a-distant-edge.md) alone, but only because its edge gave each fetch a rate of its own.
With an edge that carried from 10 to 80% of the stream in all, for 10 to 25 s, the viewer was then still blamed in 17 combinations of 28. That test now has such edges too.
