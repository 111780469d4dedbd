# 7704. A viewer's line was blamed for the origin's full uplink

**Found by** our own reading, as known issue 86. [The lab's new fault](7701-stalls-and-a-falling-uplink-in-the-lab.md) repeats it: with the uplink at 0.6 and 0.9 of the stream, eight viewers with no UDP were blamed in 3 runs of 4 on two seeds, and are now in none.

**The cause.** A viewer on HTTP blames its line if fetches are slow and the origin is slow to answer too. A full uplink at the origin causes both, and an origin with no swarm [does not know of it](3211-a-full-uplink-says-so.md). Both signs passed through the origin.

**The fix.** While its fetches from the edge are slow, a viewer asks the edge for one byte of an object that it has already had. The origin has no part in that answer. If it is quick, the line is not full.

**What it costs.** Up to four more requests in three seconds, while fetches are slow.

**What failed.** Asking only once the origin too seemed slow was too late: somebody was still blamed in 2 of those 4 runs.

**What is left.** A viewer on the origin's own port has no second server to time.

**The test** is `a_viewer_whose_edge_answers_at_once_does_not_blame_its_line_for_the_origins_full_uplink`. The audit's `ailing` broadcast was not run.
