# 7430. An opening from whichever origin leads

**Found by** the outside check of 0.7.0, browser 8. Once the standby led, newcomers had no picture until their core had come, since a page asked only the link's first origin for its lease.

| Option | Judgement |
|---|---|
| Ask both at once | Every join would cost a connection more, in the rush too. |
| **The origin that stands by says so, and the page asks the other** | Chosen. It costs one connection, and only after a takeover. |

The page does the same if its first POST fails. Once the core has taken over, the server no longer changes.

**Tests.** `web/test/early-posts.test.js`, and `browser/no_opening_after_a_takeover.mjs`.
