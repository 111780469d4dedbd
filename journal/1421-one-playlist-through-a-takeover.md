# 1421. One HLS playlist through a takeover

`stream.m3u8` begins afresh at a takeover, with its numbers far ahead. A window for rewinding cannot do that: a player that has lost its place starts at the first segment, hours back.
So the standby follows the origin's [index](1420-segments-from-an-index.md) by HTTP, and adds to it when it takes over. The index is also a file, for a restart.

We killed the origin under six players, behind nginx. Each column is one run, on a busy machine, with two renditions and two languages. The figures are the longest freeze.

| | The index alone | And the two changes below |
|---|---|---|
| hls.js | 16.8 s | 0.3 s |
| Shaka | 18.3 s | 4.1 s |
| ffmpeg | Gave up | Played on |
| GStreamer | Failed an assertion of its own | 0.1 s |

1. **The last segment was listed, but had died with the origin.** Players asked for it again and again. The standby now also copies the newest video of each rendition that is being watched. That costs the origin one more copy of it.
2. **For a second or two neither origin would give a playlist,** and ffmpeg never asks twice. A standby that has just lost its partner now answers from its copy, and nginx repeats its last answer while there is none.

We made both changes at once, so the split of the gain is from the players' own messages. VLC seemed to stop in both runs, but that was our pipe, which closed when it reopened its output.
In a later run all six played on, behind nginx and behind Varnish. The longest freeze was Shaka's, at 4.0 s, and VLC's was 1.5 s.

If the copy is over 15 s old at a takeover, numbers that players have seen might come again. The index is then dropped, and numbered by the clock.

**What is left.** The piece that was growing is lost, so players skip 2 to 4 s, and so does the replay. An origin that dies while its last piece is being copied still leaves one that is listed and gone.
