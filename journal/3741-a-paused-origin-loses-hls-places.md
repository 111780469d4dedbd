# 3741. A paused origin gives HLS players' places away

**Undone, and still open.** This fix was part of 61aa7748. The ninth outside check found that with that commit an origin that had been paused shut out nearly all players at its next takeover, and a player that came back to its first address lost its place. The whole commit was taken out, with its unit tests.

**Found by** the ninth outside check. After a pause of 20 s beside a full edge, 4 of 6 players had lost their places to newcomers.

**The cause.** The origin took its own pause for their silence.

**The fix.** When an origin's sweep is over a second late, that time does not count. At a separate tracker it still does, because its players go to other servers. **The cost** is that a player which left in the pause holds its place for that much longer.

**The tests** are `hls/paused_origin_gives_players_places_away.py` and `the_origins_own_pause_is_not_a_players_silence`.
