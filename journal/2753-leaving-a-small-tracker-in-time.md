# 2753. Leaving a small tracker in time

**Found by** [journal 1521](1521-leases-in-a-crowd.md). When a tracker with few holders fell silent, they stood still for about 3 s.

**Cause.** A renewal began 1.5 s before the lease's end, and a viewer leaves only after five requests, which it sent ever more slowly.

**Fix.** At a separate tracker it begins up to 5 s sooner, and repeats every second while its lease lasts. The first alone left a still of 2.8 s.

**Test.** `a_settled_lease_outlasts_the_move_from_a_small_tracker_that_falls_silent`.

**Cost.** About a quarter more renewals there. In a place's first ten seconds, its leases are still too short for a move.
