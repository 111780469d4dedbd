# 3741. A paused origin gives HLS players' places away

**Found by** the ninth outside check. After a pause of 20 s beside a full edge, 4 of 6 players had lost their places to newcomers. After 47 s, all had.

**The cause.** The origin took its own pause for their silence.

**The fix.** When an origin's sweep is over a second late, that time does not count. **The cost** is that a player which left in the pause holds its place for that much longer. Beside separate trackers it still counts, because a paused server's players go to the others.

**A first try,** 61aa7748, was undone with four other fixes. An origin that woke and gave way went on remembering players that had gone to its standby, and at its next takeover it shut out nearly all. Now one that stands by forgets them after 25 s, pause included, and [keeps no room for them](3853-room-kept-for-nobody.md).

**The tests** are `the_origins_own_pause_is_not_a_players_silence` and, in `audit/cases/hls`, `paused_origin_gives_players_places_away.py`, `long_pause_gives_players_places_away.py` and `woken_origin_shuts_out_players_at_a_takeover.py`.
