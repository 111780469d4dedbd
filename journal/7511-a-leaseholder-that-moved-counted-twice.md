# 7511. A leaseholder that moved counted twice

**Found by** a tester's check of the code after 0.7.0. Beside a separate tracker, eight viewers read as twelve for 20 s, after the lines of five on HTTP had been down for 6 s.

**The cause.** They gave the tracker up, and took leases at the origin. The tracker's leases counted until they lapsed.

**The fix.** Trackers already tell the origin who holds a lease on its own port. The origin does not count those again. It is not told who holds leases on the edge, so a viewer that moves with one of those, or between two trackers, may still count twice.

**The tests** are `a_viewer_with_a_lease_at_a_tracker_and_another_at_the_origin_counts_once`, and `core/dashboard_counts_http_viewers_twice_after_a_cut.py`.
