# 2706. One address held up every HLS player

**Found by** our own threat model, and never tested. With 90 requests open for future parts of `stream.m3u8`, one address left a player of `master.m3u8` 22 s behind.

**The cause.** The origin holds each such request for up to 3 s, and nginx had 32 connections for all HLS and the page.

**The fix.** Low-latency HLS has connections of its own. Its own players can still be held up so. An edge with a budget serves them only if told to.

**The test** is `one_address_holds_up_players.py`.
