# 1911: The origin's CDN token was sent to every viewer

**Found by** the second outside check of 0.5.0.

**How it showed.** Viewers could read the origin's token once a playlist listed one path twice, or kept its segments beside its own folder.

**Cause.** Names then keep the query, or the whole path.

**Fix.** Such a name has only a hash of those. A player that has the same address still finds it, and other names are as they were. Naming the path by `../` would have left the query.

**Tests.** `origins_cdn_token_is_sent_to_viewers.py`, `no_query_or_path_from_outside_the_root_is_shown_to_viewers`, and `hls-store.test.js`.

**Cost.** A page with the loader of 0.5 takes those segments from the CDN.
