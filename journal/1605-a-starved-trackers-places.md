# 1605. A starved tracker's places

In the audit's `ailing` broadcast, a separate tracker runs for 20 ms in every 2 s, for 20 s. All four viewers who have only the edge then lost their places, three for about 28 s and one for 122 s. In 0.4.0 a tracker granted no leases, so it could not do that.

We first guessed that the tracker, on its return, reported places that had moved to the origin, and that the origin cut what it took for too many. We repeated the fault in the hostile rig, with seven viewers on a full edge. Leaving out that cut changed almost nothing: they lost 96 s in all, against 103.

A trace of the shares showed the cause. [Places move out of a lost tracker's liability](1132-one-budget-for-many-trackers.md), as far as its last report says that it had places. A starved tracker goes on reporting, too seldom to count as alive. Once its leases had run out it reported none, so nobody could move, while it still kept the room for them.

The origin now remembers the most places that a tracker had while it was lost, until one lease after its return. Those that it no longer reports may move. None of them counts towards a cut meanwhile, unless the budget is lowered.

| The fault begins at | Seconds lost by each viewer, before | After |
|---|---|---|
| 57 s | 14 to 20, for six | 3.4, for one |
| 61 s | 12 to 18, for six | None |
| 65 s | 23 to 26, for four, and one never came back | None |
| 69 s | One never came back | None |
| 73 s | None | None |

A tracker that is dead, or paused for all of the 20 s, cost nothing before either.
