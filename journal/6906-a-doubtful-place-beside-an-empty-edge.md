# 6906. A holder was refused beside an empty edge

**Found by** `a_standby_whose_feed_is_ahead_does_not_date_its_backlog_as_fresh`, once other changes had moved the end of a lease into the takeover.

**How it showed.** On virtual time, a viewer on HTTP was told three times that the edge was full, while it held the only place there. It stood still for 2.7 s, and was then 6 s behind.

**Cause.** That test's origins have clocks 60 s apart, so to the standby the place looked old. Such a place may have lapsed, and waits for 4 s, in which holders of later places can show theirs. It waited however much room there was.

**Fix.** It does not wait if the server knows what the last run's places came to, and twice that would fit. Each doubtful place is taken for an expected one, so at most as many again can be let in, and every true holder still has room.

**What is left.** On an edge that is over half full, such a holder still waits. That is known issue 6930. The fix has not been run on real processes.
