# 4102. A viewer in another folder checks each segment

**The problem.** With the wrong link, [a slate that two matches share](2900-a-shared-slate-proved-another-match.md) proved the swarm for the match that followed it unmarked. Names are relative to the playlist's folder, and the loader did not know the origin's.

| Option | Outcome |
|---|---|
| A hash of the folder in the link, less its tokens | Not built. Nothing says which part of a path is a token: `/a1b2/live/` may be a viewer or a match. The folder is also known only after a redirection, and links would change. |
| Compare 1 kB of every segment, for everyone | Not built. Every site would need `Range` requests. |
| **A hash of the folder in the signed stream** | Chosen. A viewer in the same folder pays nothing. Any other compares 1 kB of each segment, as one with a query already does. |

**The cost.** 24 bytes a second. A site with tokens in its paths gets one small request for each segment, and saves nothing unless its CDN answers those. An origin of 0.6 sends no hash, and is trusted as before.

**Tests.** `web/test/hls-proof.test.js`.
