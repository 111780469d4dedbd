# 3853. A woken origin kept room for nobody

**Found by** varying the times in `hls/woken_origin_shuts_out_players_at_a_takeover.py`. An origin was paused, its standby took over a full edge, and died 3 s after the first had woken. All seven HLS players were told `full`, for up to 17 s, beside an idle edge.

**The cause,** from a trace. On waking, the origin found its players' leases run out, and so kept their places for 25 s. It then forgot the players, and with them the only proof of those places. When they came back they needed room a second time.

**The fix.** A forgotten player's place is kept only for the 3 s of any that is given back. That must come after the release: our first try put it before, and changed nothing, since a place that is shown with no stream is kept for 25 s more.

With separate trackers nothing has changed, since another server may hand the same place back. A pause was not tried there.

**Still open.** The standby had let in a seventh player, and the woken origin has room for six, as it had before its pause. So one loses its place. That was not traced.

**The tests** are `no_room_is_kept_for_players_that_a_paused_origin_has_forgotten`, and the floor of `hls/woken_origin_keeps_room_for_nobody.py`.
