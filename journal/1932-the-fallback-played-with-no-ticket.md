# 1932. The fallback played with no ticket

**Found by** the outside check of 0.5.0, player 14 and access 3. With the origin down, someone with a paid link and no ticket watched the site's HLS.

**The cause.** Only a server could say that a ticket was missing.

**The fix.** The link says `paid`, so the page knows by itself. It makes no fallback, and says `ticket-missing` where it would say `unreachable` or `blocked`. That covers browsers that cannot run the core.

**The test** is in `web/test/renewal.test.js`, beside `player/fallback_plays_with_no_ticket.mjs`.

**The cost.** With no server, a page cannot judge a ticket that it does have. A site must still protect its own HLS.
