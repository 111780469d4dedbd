# 7501. A tracker's link was older than the pair

**Found by** the outside check of 0.7.0, operator 4. A tracker that had its link before the standby was added passed `check`, and served nobody after a takeover.

**The cause.** It looked for origins only at the names in its link.

**The fix.** Each origin gives the other's name in its terms, and the tracker looks there too. A tracker or relay for all of `serve` asks the standby that a stream's link names. The name is lost at a restart, so the tracker warns of `old_link`, which `check` passes on.

The name follows the rest of the terms, where 0.7 does not read. So the control connection's version stays.

**The tests** are `operator/tracker_with_an_old_link_passes_the_check.py`, which now requires both the warning and the service, and `serve/unlike_pair_does_harm_at_a_takeover.py`.
