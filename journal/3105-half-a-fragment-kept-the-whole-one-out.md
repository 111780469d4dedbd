# 3105. Half a fragment kept the whole one out

Found by the seventh outside check. Two origins played a file in fragments of 2 s, and both broadcast for a moment. The join kept one's unplayable part of a group, and left out the other's whole copy. A replay uses the same list.

**Cause.** Two copies were compared by their signed times, but all of a fragment has one time. The first guess was that the part had no name for its keyframe. A fix for that changed nothing.

**Fix.** The copy with more generations and bytes wins.

**Tests.** `a_run_that_stopped_within_a_long_fragment_gives_way_to_the_whole_of_it` and `join_of_logs_prefers_a_stub.py`.
