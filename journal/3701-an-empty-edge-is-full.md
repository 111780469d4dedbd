# 3701. HLS players are told that an empty edge is full

**Found by** [rehearsing the upgrade](3700-the-upgrade-from-0.5.md). Release 0.5.0 has it too. It is **not fixed**.

A pair of origins had two trackers with keys, which `--tracker` did not name, so nginx asked the origin about each player. The budget was 200 Mbit/s, and the video 100 kbit/s.

| Set-up | A newcomer's longest wait |
|---|---|
| As above | 9.1, 9.2 and 9.1 s |
| With no trackers | 0.0 s, three times |
| With `--bitrate 200kbit` | 0.1 s, twice |

Only the third to the sixth of sixteen players ever waited, all in about the first minute.

**The cause** is not traced. Our guess is that the origin's own share of the budget, which is only a few places while trackers take all newcomers, is too small while the rate is unknown. No fix was tried.

**The test** is `hls/empty_edge_is_full_beside_trackers.py`.
