# 7406. Shaka's timer ran while the swarm was awaited

**Found by** the outside check of 0.7.0, browser 10. Shaka starts its `connectionTimeout` when it calls the plugin, so a wait for the swarm ended in timeouts and errors.

To report progress would spoil Shaka's estimate of the line. To cut the wait short would lose savings, and still leave the CDN less time than the site chose.
**So the plugin takes that limit over,** and runs it for each request that it makes to the CDN.

**Test.** `browser/loader_outwaits_shakas_timeout.mjs`.
