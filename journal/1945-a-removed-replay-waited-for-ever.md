# 1945. A removed match's replay waited for ever

**Found by** the outside check of 0.5.0, screens 8. The page said that it would carry on by itself, and went on asking for leases.

**The cause.** A 404 for a lease means only "ask the other origin".

**The fix.** While it gets no lease, the page asks the origins' status. Once all have said for 10 s that they have nothing of the match, it says that this was taken down, and drops the timeline.

**The test** is in `web/test/off-air.test.js`.
