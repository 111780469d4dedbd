# 409. A quiet passage foretells a busy one

**How it showed.** With `--bitrate 2Mbit`, a weak crowd joined 30 homes in a passage at 0.7 Mbit/s. The stream's first busy scene followed, 30 s at 2.9 Mbit/s, and the homes played 75 to 85%, in 4 real runs of 4.

**The cause.** The [reserve](240-room-for-a-busy-scene.md) came only from busy passages that had been seen, and from the swing between keyframes. A steady lull shows neither.

**The fix.** A declared rate is a mean, so a passage far below it will be made up for. Once one has been more than 45% below, admission keeps three times the rest of that shortfall spare, up to the usual 30%.
It is forgotten by a tenth in ten minutes. The homes now play 100% and 99.2% (two runs).

**The cost.** After a still picture, a swarm that is short of upload queues more. In those runs 20 and 19 of the crowd got in, where 31 to 34 had.

**What is left.** A first busy scene with no lull before it is still not foreseen, nor is one of more than 30%.

**Tests.** `a_passage_far_below_the_declared_rate_foretells_a_busy_one`, and `promises/weak_crowd_harms_watchers.py` in `audit/cases`.
