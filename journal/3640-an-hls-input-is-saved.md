# 3640. An HLS input is saved like any other

**Found by** the seventh and eighth outside checks: segments were lost [at a takeover or a stop](3352-a-restart-cost-a-whole-segment.md), and [after an outage](3520-an-outage-of-an-hls-playlist.md).

**The cause.** The log was the only recording, and it has only what viewers were sent. A segment is sent over as long as it plays, and not at all if it is too late.

**The fix.** Every origin, standing by or not, saves each segment whole in `input` once it has fetched it. A thread for each track fetches what lies between the last saved entry and the newest, even across a restart, and notes what it cannot get.
`export` then joins two folders by their keyframes, as it does for encoders. Segments come in bursts, so a wait counts as a hole only where an entry is missing. The first version lacked that rule, and said that 3.7 s of a whole export was not recorded.

Sending the backlog to viewers was not built. It would raise the stream's rate after each fault, and still lose the last segment at a stop.

| Fault, in segments of 2 s | Pictures of 900 lost before | Now |
|---|---|---|
| The segments are refused for 5 s | 150 | 0 |
| All is refused for 11 s | 200 | 0 |
| All is refused for 13 s, and the playlist holds 8 s | 300, in silence | 150, and it says so |
| Two origins die in turn | 100 | 0 |

**The cost.** Twice the disk, until the log is trimmed, and a standby now uses its disk too. With `--retain 40MB`, the export had 17.5 MB. A backlog shares the link with the newest segment.
The newest segments at first waited in memory behind a backlog, which [lost them at a kill](3780-a-kill-amid-a-backlog.md).

**Tests.** `outages_of_any_hls_input_are_made_up_or_told.py`, `playlist_outage_leaves_an_untold_hole.py`, `takeover_loses_a_segment_of_hls_input.py`, and those in `backlog.rs` and `hls_input.rs`.
