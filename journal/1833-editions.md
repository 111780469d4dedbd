# 1833. No HLS number names two segments

**Found by** the outside check of 0.5.0, core 3, hls 4 and hls 12. On an old disk a player stood still for 33 s. When parted origins met, up to 9 numbers named other segments. A player that went back to a cut-off origin got 2 s twice.

**The cause.** Each origin counted on from whatever index it had. To begin afresh cost the window, so with `--rewind` it never did.

| Design | Judgement |
|---|---|
| Number every segment by its date | Not built. Numbers must be consecutive, and keyframes come when they like. |
| Begin afresh in any doubt | What 0.5 does with no window. Newcomers would lose the window too. |
| Jump at every takeover, and whenever the standby falls silent | Not built. A standby's death would throw every rewound player forward. |
| **Jump only when a player may know other numbers, and give newcomers the window under a new name** | A plain takeover or a quick restart changes nothing. |

An edition is one shift for all renditions, so they stay in step, and segments keep their addresses. One opens when:

- the index is from the disk, is over 15 s old, and no other origin confirms it. A lone origin with a window trusts the very file that it wrote, until a reboot;
- an origin that gave way says that it served a number for other video, which it does before it turns a player away;
- a player asks after the other origin and all players fell silent together for 12 s;
- the origin that takes over heard the other for 15 s longer than it could copy from it.

Those who joined earlier get only the new edition's pieces, since a player that has lost its place begins at the first segment.
A piece is also listed only once the standby has it, with its video, or after 0.9 s.

**The cost.** At an edition, players skip: 2 s when parted origins met. They lose their window until they reload. nginx needs its new file. And not every player follows a jump:

| | On an old disk | With no gap in the video, through a proxy that renumbered |
|---|---|---|
| hls.js | Goes on | Goes on |
| Chromium, ffmpeg, VLC | Go on | Not tried |
| Shaka 5.3 | Stops | Goes on |
| GStreamer 1.22 | Stops | Stops |

Before, on an old disk, hls.js and GStreamer stopped, and Shaka froze for 17 s. A discontinuity tag, a smaller step in the count of those, and a date on every segment changed nothing. We first jumped at any restart after 15 s, and these results are why a lone origin now knows its own file.

**What is left.** A cache that changes between two origins while they are parted, and both have players, can still repeat seconds. So can a disk that is under 15 s old and yet not the last.

**Tests.** The model in `handover_tests.rs`, `an_origin_on_an_old_disk_gives_no_number_of_its_window_again`, `old_disk_takes_the_playlist_back.py`, `playlist_is_rewritten_when_parted_origins_meet.py`, `hls_repeats_when_a_cut_off_origin_returns.py`.
