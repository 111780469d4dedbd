# 7506. Removing a match lowered a counter

**Found by** the outside check of 0.7.0, serve 10 and screens 10. `swarmcast_server_played_bytes_total` fell, which Prometheus takes for a restart, and the money saved went to zero.

**The cause.** The server's totals were of the listed matches.

**The fix.** They keep a removed match's last summary, and read it from `bills/` at a start. A match whose recording has been deleted has no bill, so it leaves the totals at the next restart.

**The test** is `serve/removal_makes_a_counter_leap.py`.
