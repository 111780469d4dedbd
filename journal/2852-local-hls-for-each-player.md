# 2852. The viewer's own HLS still gave old video to a second player, and after the end

**Found by** [the first fix](1971-local-hls-after-a-pause.md), which left the first case open, and by the fourth outside check. An app that resumed after the end was given 11 s of video that was 67 s old.

**The cause.** There was one playlist for all. Nothing left it while any player followed it, or once the broadcast had ended.

**The fix.** `HlsFeed` keeps the first segment that each player is told of. A newcomer is told only of fresh ones. In a break it waits for them, however long, and after the end it may get an empty playlist.
The segment that a stall leaves open is closed after 3 s, so that it ages with the rest. We first announced it at once. VLC then froze for 3.4 s after the encoder's return, in one run on a very busy machine, so a stall holds requests as before.

**Telling players apart.** We use the host and the `User-Agent`. A second player that looks like the first is told of the old segments, but is refused those that the first has fetched. ffmpeg and hls.js then go on to fresh ones, and VLC gives up, which is a known issue. Null packets in place of the refusal were worse: hls.js showed nothing either.
Two ways to give each player an address of its own were not built. A player need not keep to a redirect when it reloads, and a multivariant playlist for one rendition would break programs that read the segments from `/stream.m3u8`.

**The cost.** Of two players that look alike, the slower can lose the last segments before a break, once they are too old.

**The tests** are those in `hls_feed.rs`, `local_hls_ends_on_old_video.py` and `second_local_hls_player_begins_on_old_video.mjs`.
