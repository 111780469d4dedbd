# 1952. The loader played another match

**Found by** the outside check of 0.5.0, U22. Given the link of another match on the same host, 2 of 5 pages showed that one.

**The cause.** Names are relative to the playlist's folder, and a whole segment was never compared with the CDN's.

**The fix.** Nothing of the swarm's is played until most of one segment of video has agreed with the CDN's copy.

We first compared 1 kB, as for `ignoreQuery`. One page of five still played the other match, which had the same sound and much the same picture.

**The test** is in `web/test/hls-loader.test.js`, beside `player/loader_plays_another_match.mjs`.

**The cost.** Each viewer fetches one more segment from the CDN.
