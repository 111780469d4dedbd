# 3252. A first lease outlasts a move

**Found by** [journal 2753](2753-leaving-a-small-tracker-in-time.md). If a tracker fell silent in a place's first ten seconds, the picture stood still for up to 10 s.

**Cause.** Those leases lasted 5 s, which is what it takes to give up on a tracker.

**Fix.** At a separate tracker they last 10 s, and are renewed half way. So the first report of fetches comes only a second later than it did.

**Test.** `a_new_lease_outlasts_the_move_from_a_small_tracker_that_falls_silent`.

**Cost.** A newcomer that crashes there holds its place for 5 s longer.
