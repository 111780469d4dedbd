# 3453. Moved places at a tracker that dies

**Found by** `operations/trackers_that_fail_again_lose_hls_players.py`: on a full edge, up to 3 of 26 HLS players were lost when trackers kept dying and coming back. [Passing their places along](3451-an-hls-players-place-follows-it.md) was not enough. The script still lost 2, and the hostile rig lost 3 or 4 of 23 at two of five timings.

**Cause.** A tracker keeps the room of a place that has moved away, for one lease. If it died in that time, its players' made-up places had to fit beside that room.

**Fix.** Such a place may have whatever no other tracker owes, as an app's may. A place that has moved away also no longer counts when a tracker is told to cut its own. We found that second fault by reading.

**Test.** `players_keep_their_places_on_a_full_edge_while_trackers_keep_dying_and_coming_back`.

Neither the script nor `scripts/paired.py` has been run with this fix, so the known issue stays.
