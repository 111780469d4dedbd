# 3450. A refused HLS player counts as waiting

**Found by** the seventh outside check. Under `serve`, with a budget of 12 Mbit/s, three televisions were told `full` for 50 s while none of it was granted. Six apps were watching another match in its swarm.

**Cause.** A match asks for more of the budget for those who wait, and only apps were counted. The rest went by audience, which left this match less than one place.

**Fix.** A player that is told `full` counts as waiting for 25 s, or until it is let in. The dashboard and `queued_viewers` now show it too.

**Tests.** `a_refused_player_counts_as_waiting_so_its_match_asks_for_enough_of_the_edge_to_let_it_in`, and `core/televisions_wait_beside_another_matchs_idle_share.py`, in which 3 of 3 now play.

**Cost.** One that gives up has room kept for it for those 25 s. Newcomers at one address count as one, so they get in one after another.
