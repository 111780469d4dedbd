# 1822. A cut between the origins ended the replay

**Found by** the outside check of 0.5.0, hls 3. After a standby took over and gave way, leases had 25 s of 60, and never ended.

**The cause.** The run with the highest epoch was taken for the newest.

**The fix.** [The storyline](1820-one-storyline.md).

**Tests.** `a_standby_that_took_over_and_gave_way_does_not_end_the_window`, `replay_stops_where_the_origins_were_parted.py`.
