# 3782. A stale HLS playlist made the export repeat all since

**Found by** the ninth outside check. A cache gave an 18 s old playlist for 5 s, and the export had 550 pictures twice.

**The cause.** The saver went back to the stale entry, and took all after it for a backlog. `export` looked only one entry back for a repeat.

**The fix.** Both remember a track's last 2,048 entries, and pass over one with the same number and bytes. `export` also knows a segment whose parts it has had.

**The cost.** If a packager starts again within five minutes with the very same numbers and bytes, those segments are exported once.

**Tests.** `stale_playlist_repeats_hls_input.py`, `segments_that_a_stale_playlist_brings_again_count_once`.
