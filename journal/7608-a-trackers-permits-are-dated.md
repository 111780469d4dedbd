# 7608. A tracker's permits are dated

**Found by** the outside review of 0.7.0's promises, W22. Every tracker had the key that signs [permits](4801-a-permit-at-the-edge.md), so a withdrawn one could make them up for good.

| Option | Verdict |
|---|---|
| A new key at each withdrawal | Each needs a new file at the edge. That would void every running lease's permit, and a standby cannot know which file nginx has. |
| A date in the permit, which `secure_link` checks | The thief signs any date. |
| **A key for each period** | nginx can derive no key. But MD5's state after a block with the period and a secret is one, and nginx just hashes the whole text. |

A permit has no room for the period, so its first letter gives the parity, and nginx takes the present period or the last. It subtracts one by regular expressions.

**Why a period is 28 hours.** If the two clocks differ by more than half of it, all of the trackers' viewers share one allowance. That would be far worse than the hole, which never lets anyone exceed the budget. So a clock may be 13 hours out, as by a wrong time zone, and a thief's key lasts at most 42.

**Test.** `a_trackers_permits_work_by_a_clock_that_is_half_a_day_out_and_not_two_days_later`, on real nginx.

**Cost.** The control connection's version rises, and nginx needs its new file before trackers are upgraded. A viewer that moves between an origin and a tracker has a fresh burst of 30 requests.

**Left.** Origins still sign with 0.7's key, so that an edge with the old file goes on working. A tracker that ran 0.7 knows that key.
