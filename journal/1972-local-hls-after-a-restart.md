# 1972. A restarted `watch` gave its segments' numbers again

**Found by** the second outside check of 0.5.0. A player stood still for as long as it had played.

**The cause.** Every run numbered from 0.

**The fix.** The first number is the time, in units of the shortest segment. It is kept under 2^30, so it wraps once in 13 years.

**The tests** are `one_that_starts_later_gives_no_number_again` and `restarted_watch_freezes_its_hls_players.py`.
