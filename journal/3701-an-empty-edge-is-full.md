# 3701. HLS players are told that an empty edge is full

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

This fix was undone once, with [another in the same commit](3741-a-paused-origin-loses-hls-places.md), and then brought back alone.
