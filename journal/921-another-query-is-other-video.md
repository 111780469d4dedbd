# 921. A segment that was fetched with another query is not played

**How it showed.** The origin's playlist had `9.ts?advertisement`, and a viewer asked for `9.ts?from=match`. The player compared 1 kB of the swarm's copy with the CDN's.
An advertisement that had [copied those bytes](826-the-check-with-the-cdn.md#what-cannot-be-done) was played in the segment's place.

**The cause.** The loader took it for granted that a query is only a token, and looked for proof to the contrary. No sample can give that, and we had concluded that nothing could be done. But the loader need not take it for granted.

**The fix.** A player uses an object only if the origin fetched it with the player's very query, or if neither has one. Anything else comes from the CDN, and is not waited for.
Only the site knows whether its queries can choose video. If they cannot, it says so with `ignoreQuery: true`, and the loader behaves as before, with the comparison of 1 kB to catch a mistake.

Comparing whole segments is as sound, and saves as little, but would have viewers download everything twice.

**What it cost.** A site whose segment addresses have a query, such as a token, saves nothing until it sets that option. Its players try the swarm for 30 s at a time, and ever more seldom.
A site that has both tokens and advertisements in its queries must move its tokens to the path or to cookies. The origin publishes a query only where paths alone would clash, so a query that is the same for everyone needs the option too.

**What is left.** A site that sets the option wrongly is as exposed as before. And the broadcaster's own hosts still count as one, so whoever can choose a path under the playlist's folder on one of them can take a name.
`nor_can_one_who_is_served_by_another_of_the_broadcasters_hosts` is marked. No fix was tried.

**Tests.** "an advertisement that copies the compared bytes is not played either", in `web/test/hls-loader.test.js`, has the same advertisement, now under five kinds of name.
The tests of the comparison, and the browser tests whose viewers have tokens in their queries, now set the option. The packaged example's test has its token only in the path, and so runs without it.
