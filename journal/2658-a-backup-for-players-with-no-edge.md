# 2658. With no edge, an HLS player stopped with its origin

**Found by** the outside check of 0.5.0, U39.

**The cause.** It knew only one server.

**The fix.** While the standby follows, the master playlist lists every variant again at the standby's address, as a backup. We first gave that to all six players:

| | The origin is killed | The standby is killed |
|---|---|---|
| hls.js, Shaka | Go on, frozen for 0.4 s at most | Go on |
| Chromium's own | Goes on | Stops |
| ffmpeg, GStreamer, VLC | Stop | Go on |

So only a page's script is given backups. The others need an edge, since nothing in HLS can turn them to a second server.
In a later run Shaka froze for 3.4 s, and went back by one segment.

**Tests.** `a_backup_variant_takes_its_sound_from_the_other_origin_too`, `hls_players_with_no_edge_outlast_their_origin.mjs`.
