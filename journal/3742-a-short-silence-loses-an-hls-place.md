# 3742. Behind nginx, a short silence loses an HLS player's place

**Undone, and still open.** This fix was part of 61aa7748. The ninth outside check found that with that commit an origin that had been paused shut out nearly all players at its next takeover, and a player that came back to its first address lost its place. The whole commit was taken out, with its unit tests.

**Found by** the ninth outside check. With nginx down for 18 s, 1 or 2 of 6 players lost their places, though 25 s is promised.

**The cause.** Silence ran from the origin's last answer, which nginx repeats for 10 s.

**The fix.** On an edge, it runs from the end of that answer. **The cost** is that a player which has left holds its place for 10 s longer. It is counted on the dashboard and billed no longer than before.

**The tests** are `a_place_is_kept_for_25_s_after_the_caches_last_answer_has_run_out` and `hls/short_silence_loses_a_players_place.py`, which showed it in two runs of three.
