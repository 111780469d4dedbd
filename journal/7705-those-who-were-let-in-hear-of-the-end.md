# 7705. A viewer that had been let in could miss the end

**Found by** [the run of all cases before 0.7](5850-all-the-cases-before-0.7.md), in which one viewer of eight never exited, once. We stalled eight viewers, their origin or both around the end, on virtual time, in 90 ways. In 18 somebody never ended. We cannot show that the real run was one of those.

**The cause.** The origin [told of the end unasked](354-telling-the-queue-unasked.md) only those whom it had turned away. A viewer that was let in and then left the swarm by itself, for want of parents, would call too late. So would one that was stalled for 6 s.

**The fix.** Up to 256 others who have lately been answered are told too. The notice waits in a stalled viewer's socket. A viewer takes a new token when it leaves, so it accepts this notice under its last one too.

**What it costs.** In a large audience the notices take up to 3.8 s longer, and each answer costs a look-up in their table.

**What is left.** Beyond those 256, such a viewer still hears only if it calls before the origin exits.

**The test** is `viewers_whose_machines_stall_until_the_origin_has_gone_end_too`.
