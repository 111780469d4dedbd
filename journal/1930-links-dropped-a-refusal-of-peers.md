# 1930. Links dropped a refusal of peers

**Found by** the outside check of 0.5.0, player 3. A viewer who opened a page of `serve` with `?peers=none` and followed a link to a match connected to other viewers.

**The cause.** The pages passed on only what follows the `#`.

**The fix.** They pass on the query too.

**The test** is in `web/test/renewal.test.js`, beside `player/change_of_match_drops_peers_none.mjs`.
