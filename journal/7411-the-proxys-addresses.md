# 7411. The proxy's addresses

**Found by** the outside check of 0.7.0, reports 3 and 9. hls.js stops if a segment's path changes between two loads of a playlist, and the proxy had the CDN's host and token in its path. Its addresses were also a third longer than the CDN's, which was too long for ffmpeg with a token of 3,200 bytes.

**The fix.** The path is only the file's name, and the rest is the query. An address of over 1,500 bytes is kept in a table, until its playlist has been without it for two minutes.

**Tests.** `a_segments_path_stays_the_same_when_its_token_or_its_host_changes`, `a_long_address_is_shortened_and_works_while_its_playlist_has_it`, and `reports/proxy_stops_hls_js_when_tokens_change.py`.
