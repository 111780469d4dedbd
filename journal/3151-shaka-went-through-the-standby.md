# 3151. With no edge, Shaka went through the standby, and froze with it

**Found by** the sixth outside check. Shaka asked the standby for all 16 segments, and froze for 7 to 8 s when that was paused.

**The cause.** Shaka sorts the addresses of a variant and [its backup](2658-a-backup-for-players-with-no-edge.md) as text, and tries them in that order. `//standby/…` came before `m0-2.m3u8`.

**The fix.** Where there are backups, the origin's own addresses begin with `./`, which sorts first. Shaka now asks the standby for nothing until the origin fails.
A different `BANDWIDTH` for the backups would not do: hls.js and Shaka both know a backup by its being equal.

**Tests.** `a_player_that_sorts_the_addresses_still_tries_its_own_origin_first`, `shaka_freezes_with_a_silent_standby.mjs`.
