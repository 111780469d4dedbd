# 2651. GStreamer and Shaka stopped when numbers jumped

**Found by** our six players, when [editions](1833-editions.md) were built.

**The cause.** After a jump the playlist had one segment. GStreamer's log showed that it then seeks to three targets from the end, finds nothing, and never recovers.
Shaka gives the new numbers the times of its oldest segments. Where those agree exactly, it takes a new segment for an old one.

We tried each shape through a proxy that renumbered, with 4 s of video missing:

| After the jump | GStreamer 1.22 | Shaka 5.3 |
|---|---|---|
| No dates | Stops | Freezes for 19 s |
| Dates that go on with no gap | Stops | Goes on |
| One empty segment, dated long before | Stops | Stops |
| The old playlist, until there are four new segments | Freezes for 8 s | Freezes for 7 s |
| Empty segments of 2 s, to make up four | Freezes for 4 s | Stops a little later |
| **The same, of 2.0001 s** (on a real origin, with 6 s missing) | Freezes for 5 s | Freezes for 7 s |

Waiting would have held every player up, and needs a cache that repeats the old playlist.

**The fix.** Until a jump has four segments, players from before it get placeholders, which are marked as gaps. Newcomers get none.

**Tests.** `after_a_jump_a_playlist_has_four_segments_and_only_newcomers_get_no_placeholders`, `six_hls_players_outlast_an_old_disk.mjs`.
