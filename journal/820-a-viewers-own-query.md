# 820. A player checks a segment whenever its own address has a query

**How it showed.** Two ways were left after [632](632-a-player-checks-with-the-cdn.md) for an advertisement to be played in a segment's place.

- The origin began amid advertisements such as `9.ts`, and the match was `9.ts?from=match`. The name had no `?`, so no player checked it.
- A player that had only part of an object compared the 256 bytes next to what it lacked. In MPEG-TS at a constant rate those may be null packets, which any two segments share.
  It then joined the advertisement's beginning to the match's end.

**The cause.** To the origin, the first looks just like a service that gives only its viewers a token. Only the player knows that its address differs from the name.

**The fix.** A player takes an object unchecked only if it has the same query as the origin had, or if neither has one.
Every other check is of 1 kB that is not padding. If the bytes to compare are padding, the whole segment comes from the CDN.

Trusting a query after its first match was turned down. A stitcher may answer two queries alike for the match, and differently in a break.

**The cost.** Sites that put viewers' tokens in the query now pay what 632 describes: a request for 1 kB and its round trip for each segment or part, and no saving at all if the CDN refuses `Range`.
A viewer who finds a mismatch under a name with no `?` leaves the swarm for good, as it does for a watermark. A loader from 0.3 does not check.

**The tests** are the three from "nor is one that the origin fetched with no query" in `web/test/hls-loader.test.js`. The first takes the place of a marked test of the origin, which no rule there could pass.
