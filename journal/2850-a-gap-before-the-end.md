# 2850. Video that was missed just before the end was never reported

**Found by** the fourth outside check. `watch` said "71 played, 0 skipped" of 83 generations after a change of network, and "40 played, 1 skipped" after a sleep.

**The causes.** After a new session or a change of rendition, the splicer reported its gap only at the next play, and none came. And a viewer that learned "over" from `/status` ended with no gap at all.

**The fix.** The playout keeps the number of the signed end, and the splicer closes its gap there. A successor that has missed nothing of the same rendition reports nothing.
One that ends by `/status` has no signed end, so it reports a gap up to the greatest number.

**The cost.** `make paired` gave the same figures in all 54 sets that were run. That last viewer may in fact have missed nothing. We did not add the last number to `/status`, which is unsigned, and which a restarted server would have to read from each rendition's recording.

**The tests** are `a_successor_that_finds_the_broadcast_over_…` and `skips_before_the_end_are_not_reported.py`.
