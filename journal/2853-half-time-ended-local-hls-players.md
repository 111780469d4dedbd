# 2853. Half-time ended players of the viewer's own HLS

**Found by** the fourth outside check. With the encoder away for 90 s, hls.js and GStreamer stopped for good.

**The cause.** In a stall each request for the playlist was held for 30 s, and hls.js waits 10 s.

**The fix.** A player that already has a playlist gets it again after 5 s.
That cannot be the rule for all: ffmpeg's `max_reload` is 100 playlists with nothing new, which would come to nine minutes. So players that are built on it are still held for 30 s, and so is VLC, [which then goes on sooner](73-an-encoder-returns.md#hls).

**What is left** is [a player that is opened in a long break](3154-local-hls-opened-at-half-time.md). We did not run ExoPlayer or AVPlayer, which have limits of their own on a playlist that does not change.

**The tests** are `only_a_player_that_sat_through_a_break_…` and `half_time_ends_local_hls_players.mjs`.
