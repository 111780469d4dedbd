# 7700. A separate tracker kept the last run's renditions

**Found by** a tester's check of ladders behind a separate tracker, on real processes.

**How it showed.** After a lone origin restarted, every viewer dropped to a lower rendition for up to 25 s. If the new run lacked the lowest rendition, five viewers of six were sent there and had no picture for good. A standby that took over with fewer renditions did the same to those who had chosen the lowest.

**The cause.** The tracker replaced each rendition's offer and rate only with a newer one for that rendition. A new run's first offer has no rate, which beside the old rates of the others means "stopped". A rendition that the run lacked stayed live for ever.

**The fix.** A run's first offer replaces all the last run's, and the tracker lists only as many renditions as this run has offered. Until that first offer the old ones stand, since their swarms are still there.

**The tests** are `a_separate_tracker_forgets_a_rendition_that_a_restart_or_a_takeover_has_removed` and `a_restart_behind_a_separate_tracker_sends_nobody_away_from_the_rendition_that_it_chose`. On real processes, `core/tracker_offers_a_rendition_that_has_gone.py` and `core/restart_behind_a_tracker_lowers_everyones_quality.py` now pass.

**What is left.** A viewer that has chosen no rendition can still step down after a restart, if it is then 2 s behind. We saw that on virtual time, and not in the scripts.
