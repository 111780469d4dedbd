# 3153. With no edge, Shaka changes language when its origin dies

**Found** while tracing [3152](3152-shaka-after-dates-leap.md). It is still open.

**How it shows.** Of 9 players in English, all 9 fetched French after the takeover, for about 30 s, and 6 then went back by about a second. In another run one froze for 26 s. With one language, 6 of 6 went on cleanly.

**The cause,** by Shaka's source. It takes [a backup](2658-a-backup-for-players-with-no-edge.md) for a second address only if all its attributes are equal, and ours must name another group of sound. So it has separate variants, and reaches the standby by barring each stream whose request fails, for 30 s. It seems to bar the standby's English too.

| Tried | Result |
|---|---|
| `EXT-X-CONTENT-STEERING`, with a `data:` address, under which Shaka ignores the groups | 4 of 4 never turned to the standby. |
| One group of sound for both origins (not built) | RFC 8216 forbids two tracks of one name in a group, and hls.js changes sound only by changing group. |

An edge avoids it, since players then know only one address.

**Test.** `shaka_with_no_edge_changes_language.mjs`, marked.
