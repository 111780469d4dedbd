# 542. A slow server was blamed on the viewer's line

**How it showed.** Behind an edge that was slow for 10 s, a viewer was told that its connection was too slow, and its picture moved again only 11.6 s after the edge had recovered.
And if the origin's uplink queued for a moment just as a browser started, that browser spent 199 s on the lowest rendition.

**The causes.** Slow fetches opened the circuit breaker, whatever had made them slow. And a browser that has [left the swarm for the edge](246-finding-a-thin-line.md) took that as fresh evidence against its line for as long as it stayed out.
Nor did a viewer on leases ever notice that its fetches had become quick.

**The fixes.** Slow fetches open the breaker only if the origin is 100 ms slower to answer too, as it is over a full line. They still send a viewer to a lower rendition, which helps in either case.
Leaving the swarm counts only against the rendition in which it happened, and fetches at 2.5 times the rate that was held against the line clear it.

**What it costs.** A viewer on HTTP whose line is too slow, and queues for less than 100 ms, is not told so. It keeps its lease and skips.

**Left.** The browser is still sent down, and comes back after the 10 s that any move up waits for. When it decides, it has had no answer from the origin and no whole fetch, which is just what a thin line looks like.
Journal 246 has what waiting longer costs those lines.

The first test below needs the rule for the breaker only with [the edges that were added to it later](530-a-slow-edge-and-a-lost-place.md).

**Tests.** `a_viewer_behind_a_slow_edge_is_not_told_that_its_line_is_slow_and_resumes_with_the_edge` and `a_browser_that_a_moment_of_slowness_at_the_origin_sent_down_is_soon_back`, in the core.
