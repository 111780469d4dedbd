# 3742. Behind nginx, a short silence loses an HLS player's place

**Found by** the ninth outside check. With nginx down for 18 s, 1 or 2 of 6 players lost their places, though 25 s is promised.

**The cause.** Silence ran from the origin's last answer, which nginx repeats for 10 s.

**The fix.** On an edge, it runs from the end of that answer. **The cost** is that a player which has left holds its place for 10 s longer. It is counted on the dashboard and billed no longer than before.

**The tests** are `a_place_is_kept_for_25_s_after_the_caches_last_answer_has_run_out` and `hls/short_silence_loses_a_players_place.py`, which showed it in two runs of three.

This fix was undone once, with [another in the same commit](3741-a-paused-origin-loses-hls-places.md) that had an origin which stood by remember its players for too long. So such an origin still forgets them after 25 s: they have gone to the other, and what it knows of their places would be stale at its next takeover.
