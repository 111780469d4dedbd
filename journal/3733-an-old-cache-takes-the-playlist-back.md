# 3733. An old cache takes the playlist back

**Found by** the ninth outside check. Release 0.5.0 has it too. It is **not fixed**.

nginx restarted on a cache that was 45 s old. Of twelve players that asked at once, ten got a playlist that ended up to 19 segments before their last.

**The cause.** While one request fetches a playlist, `proxy_cache_use_stale updating` gives all others the old one, however old.

**No fix was tried.** `stale-while-revalidate` would limit the age. But in a longer outage each player's request would then go to the origins, and take the connections that segments need.

**The test** is `core/old_cache_takes_the_playlist_back.py`.
