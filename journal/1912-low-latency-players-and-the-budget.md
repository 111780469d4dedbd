# 1912: Low-latency players drew on the edge without limit

**Found by** the outside check of 0.5.0, by reading.

**How it showed.** With `--hls` on a free stream, anyone could play `/hls/stream.m3u8` from the edge, outside the budget, the dashboard and the bill.

**Cause.** Its players hold no lease. They cannot: the playlist is held until its next part, so a cache must keep one copy for all.

**Fix.** An origin whose edge has a budget refuses the edge that playlist and its parts, unless it is given `--hls-outside-budget`. Its own port still serves them, within the cap.

**Test.** `an_edge_with_a_budget_has_no_playlist_whose_players_go_uncounted`.

**Cost.** A broadcaster who used that address at an edge has a step to take at the upgrade.
