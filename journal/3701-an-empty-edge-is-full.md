# 3701. HLS players are told that an empty edge is full

**Undone, and still open.** This fix was part of 61aa7748. The ninth outside check found that with that commit an origin that had been paused shut out nearly all players at its next takeover, and a player that came back to its first address lost its place. The whole commit was taken out, with its unit tests.

**Found by** [rehearsing the upgrade](3700-the-upgrade-from-0.5.md). Release 0.5.0 has it too.

A pair of origins had two trackers with keys, which `--tracker` did not name, so nginx asked the origin about each player. The budget was 200 Mbit/s, and the video 100 kbit/s.

| Set-up | A newcomer's longest wait |
|---|---|
| As above | 9.1, 9.2 and 9.1 s |
| With no trackers | 0.0 s, three times |
| With `--bitrate 200kbit` | 0.1 s, twice |

Only the third to the sixth of sixteen players ever waited, all in about the first minute.

**The cause.** The origin's own share of the budget is about one place, and grows when it refuses somebody. With that share full, it offered the player its own port. A player behind an edge cannot go there, but the offer did not count as a refusal. Our first guess, that the share was too small even when grown, was wrong.

**The fix** counts it as one. The longest wait was then 0.1 s.

**The tests** are `hls/empty_edge_is_full_beside_trackers.py` and `a_player_that_only_the_origins_own_port_has_room_for_counts_as_refused`.
