# 3744. An idle edge is full at a takeover

**Found by** the ninth outside check. As the origins were parted, a few new HLS players were told `full` by a nearly idle edge. It is **not fixed**.

**The cause.** A new run lets no newcomer in for `returning_time`, 4 s, in which the last run's viewers show their places. A trace showed the refusals in that time, at a tracker that had used a seventh of its share. A tracker is exempt only once it is 25 s older than the run.

No fix was tried. The hold protects those who are watching, and it is longer than nginx waits for an answer. Saying `busy` would be truer, but would still be a 503.

**The test** is `core/idle_edge_is_full_at_a_takeover.py`.

**Since then.** Such a player is now told `busy`.
