# 1970. A change of network played video twice

**Found by** the outside check of 0.5.0, core 1 and operator 8. Up to 116 pictures were repeated, beside a takeover or a second rendition.

**The cause.** A new session had a new splicer. The guard beside it, `Continuity`, took any keyframe of a later run, or with a slightly later date.

**The fix.** `Viewer::played` hands the splicer to the next viewer, cut at the old playout's frontier, and `Continuity` is deleted. The very next generation goes on with no gap. Anything else must be a keyframe that could begin a change of rendition. The page's restart does the same.
The earlier viewer's last play is hidden from the choice of rendition and from the screen's figures, which would take it for a stall.

**The cost.** A new session that cannot go on with the very next generation waits for a keyframe, even in the same run. `make paired` gave the same figures in every set.

**The tests** are `a_successor_repeats_nothing_…` in `splicer.rs`, which replaces `Continuity`'s, and the three cases named `change_of_network_…`. They now count 0 repeats in 253 changes.
