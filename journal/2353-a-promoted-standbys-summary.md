# 2353. A promoted standby counted its part twice

Found by the outside check of 0.5.0, serve 11. A match has a summary for each side of the pair, and a server put its folder's bill into whichever side it now was. So dropping `--standby-for` copied the standby's part over the other's.

Each stream's folder now has `bill.side`, written when it is made. A folder from release 0.5 takes the side whose summary began when its bill did. A field in `bill.json` would not do: a standby that never broadcast has no bill, and once promoted it would take the first server's totals for its own.

A summary for each data folder, by a random id, would also tell a promoted standby from a new standby in the same match. They share a side, so only the larger of their parts shows on the dashboard. That changes the list's format, and is not built.

Tests: `serve/promoted_standby_doubles_its_summaries.py`, and the one in `serve/sides.rs`.
