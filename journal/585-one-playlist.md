# 585. The edge asks one origin first

**How it showed.** While two origins could not hear each other and both broadcast, the edge's HLS playlist went to and fro between their runs.

**The cause.** nginx took the two in turn, and went on to the other only if one had no playlist.

**The fix.** It always asks the first origin first, then the standby, then the first again. nginx has only two ranks, so a great weight makes the third.
If the first cannot be reached it is still asked last for a minute, as in [journal 176](176-two-origins-alike.md).

**The cost.** While the standby broadcasts, every request that misses the cache is first answered 404 by the other origin, where half were. That is one round trip more.
An edge needs the new `edge-nginx.conf`.

**What is left.** Players stay with the first origin for as long as it takes itself for active, even if it loses its feed while the two are parted.

**The test** is `audit/cases/storage/edge_playlist_alternates.py`, with `the_edge_asks_the_first_origin_for_hls_first` among the program's unit tests.
