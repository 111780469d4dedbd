# 208. The stall that was our packager's

[Entry 207](207-low-latency-in-the-tests.md) left two things unexplained. Stock hls.js stalled on our low-latency playlist once that began to drop segments, so the tests used one that never did.
And p2p-media-loader stalled for half its time on that one.

We printed hls.js's own timeline at each reload. It went wrong only when the playlist ended with a finished segment and no part of the next. hls.js then took that segment for the unfinished one as well,
and dated it from itself, which moved the newest parts by a segment's length. It begins a new segment only on reading another tag, and a real packager always has one there: `EXT-X-PRELOAD-HINT`, which the standard requires and ours left out.

| With a window of four segments | hls.js alone | With our loader |
|---|---|---|
| No hint | Skipped a part and stalled at 25 s, in both of two runs | Played, but took its delay for 35 s |
| **With the hint** | Played for 70 s, 6 s behind | The same, with 90% from the swarm |

p2p-media-loader, with five viewers for 50 s, no longer stalled either. So its column for parts in [the comparison](5351-results-up-to-0.6.md#beside-an-hls-service) measured our packager, and has to be run again.

The lesson is the risk that entry 207 named: a packager of our own is a model. We still have no other for parts.
