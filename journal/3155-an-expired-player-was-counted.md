# 3155. An HLS player whose ticket had expired was still counted

**Found by** the check of promises, in `televisions` on seed 21: `/metrics` had 14 players while 13 played.

**The cause.** A player was dropped only after 25 s with no answer of yes, even once it had been refused for good. Meanwhile it held its lease. That run has a ticket that expires at about 30 s, and reads the count at 54 s.

**The fix.** A player that is told that its ticket has expired leaves at once. No simulation has HLS players, so no set of `make paired` can differ, and none was run.

**Tests.** `a_player_is_not_counted_once_it_has_been_told_that_its_ticket_has_expired`, and `expired_player_is_still_counted.py`, in which it was counted for 26 s.
