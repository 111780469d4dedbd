# 1953. The loader played an old segment of the same name

**Found by** the second outside check of 0.5.0. With a packager that uses ten names in turn, a player that had stopped loading for 16 s was given the last round's segments.

**The cause.** The loader knew that a name was reused only if the player itself had asked for it before.

**The fix.** An object is compared with 1 kB of the CDN's if it came over a target duration before the playlist can have listed the segment, or if the swarm has ever brought two objects of one name. A difference there is no reason to leave the swarm.

**The test** is in `web/test/hls-loader.test.js`, beside `player/loader_plays_an_old_segment_of_that_name.mjs`.

**The cost.** With such a packager each segment takes a `Range` request, and without those the swarm saves nothing.
