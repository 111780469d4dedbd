# 3740. HLS players at one address overbook a new run

**Found by** the ninth outside check. Just after a restart, 40 players at one address joined together. 19 stayed where 8 fit, and earlier players fell behind.

**The cause.** A newcomer that finds no room takes its neighbour's unused lease, since some players fetch the master playlist twice. The neighbour was forgotten, but kept its signed folder, which a new run takes for a place. A lease was also named by its session alone, so the neighbour could renew the one that it had lost.

**The fix.** The neighbour stays known, as a newcomer with no lease. An address has at most 16 of those, and then its newcomers are told `full`. Each new lease has a number of its own. Only a newcomer's lease is passed on, since a player from the last run could now not get its own back. Then 6 got in, and nobody fell behind.

**The tests** are `hls/players_at_one_address_overbook_a_new_run.py` and `no_more_get_into_a_new_run_by_joining_together_than_one_by_one`.

This fix was undone once, with [another in the same commit](3741-a-paused-origin-loses-hls-places.md), and then brought back alone.
