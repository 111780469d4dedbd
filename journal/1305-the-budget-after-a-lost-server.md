# 1305. The budget after a lost server

In `league-faults` a tracker and then the origin die in the rush. Viewers queued for 40 s while the edge sent a quarter of its budget.
With four times the budget, one seed was no better. A print of every tracker's share showed five causes.

| Cause | Size, in a cut-down run | Fix |
|---|---|---|
| One refusal gave a tracker nearly all that was free. If it then died, that was held for 30 s. | 1,403 of 3,400 Mbit/s, for leases of 6 | A share is at most 1.3 times what is used and 15% of the budget, or else half, by its share of newcomers. Refusals add only as much as it uses. |
| Those that refused took turns at all that was free, so the others refused too. | A share went between 395 and 490 | Turns begin only when at most four places are free. |
| Shown one place that it did not hold, a tracker or the standby kept room for all of the last run's, though the tracker held those. | 271 became 509 | Neither awaits places that a separate tracker has kept. |
| The survivor's part lost every place that a swarm took over, and one for every newcomer that came and went. | 532 fell to 367, of 840 | It loses only places whose leases ran out. |
| Nobody new was let in for 4 s after a takeover. | | A tracker that has kept its places does not wait. |

`served` at a seventh of the size and half the rates, on seeds 1 to 3, went from 0.858, 0.868 and 0.797 to 0.965, 0.968 and 0.831, together with [1303](1303-the-edge-sends-the-rest.md).

When the best uploaders then crash, hundreds ask for the whole stream at once. The first took all that was left at the best rendition.
Now new leases above the lowest stop at 80% of the budget.

## What failed

A place that moves from a lost tracker is counted there and at its new one, for 30 s. Adding those to the pool made the shares' sum exceed the budget,
and rests on a tracker's word for where a place came from. It was dropped.

A standby also counts a lost tracker's unused share against its own half, though the other origin gave that. We tried crediting it back. A newcomer still waited 33 s, on an edge that was 12% used, so that was dropped too.

## What is left

- The survivor has only about 60% of the budget, since [it cannot tell that it is alone](529-two-faults-in-the-keeping-of-places.md). That cannot carry everyone when the uploaders crash.
  With four times the budget nobody skipped then.
- The lost origin's last object costs everyone half a second, which is alone about 0.004 of `served`.
- If the tracker that dies has most of the audience, its share is still most of the survivor's part for 30 s.
