# 1132. One budget for many trackers

## The problem

Trackers grant leases on one edge, whose budget is money. The grants must not add up to more than it, whatever crashes or is cut off. Yet one tracker must be able to use nearly all of it, and a dead tracker's viewers must not lose their places.

## Options

| Option | Verdict |
|---|---|
| Each tracker asks the origin for each lease | The origin's work grows with the audience. Not built. |
| Equal, fixed shares | A club with three trackers uses one, and would have a third of its budget. Not built. |
| Shares that follow demand, and take effect at once | A tracker that misses the order to shrink grants the same bytes as the one that grew. Not built. |
| **Shares that rise only out of what nobody can be using** | Built |

## The rules

- A tracker's *liability* is the most of: the share that it last reported, its running leases, and every share sent to it since. Liabilities never exceed the budget.
- A share is good for 3 s from the *report* that its order answers, by the tracker's own clock. So an order that was delayed, or read after a pause, is worth nothing.
- A lost tracker stays liable until its last lease must have run out.
- No share rises for 3 s after a start, a takeover or the end of a partition, since a tracker that is not heard may have one from elsewhere.
- While the two origins do not hear each other, each divides only what [523](523-two-origins-and-one-budget.md) allows it, counting as its own those places from before that are still at its trackers.
  Trackers remember that share, and hand it back to an origin that restarts.
- **Places move.** A viewer has one token bucket, so it draws the same wherever it renews. Any tracker honours another's place, out of the lost tracker's liability.
- What is free may be one lease's worth, which is of no use in thirds. So trackers that are refusing take turns, of 2 s, to have nearly all of it.
- A tracker that refuses nobody is held to four times its use, or half of its part. Otherwise the death of a club's one open tracker would freeze the whole budget.

Room on the origin's own port is divided by the same weights, with no liabilities, since the cap is enforced as bytes leave.

## The check

A property test loses reports and orders at random, and adds up what trackers really hold. In the hostile rig, twenty viewers compete for a full edge while trackers and the origin restart and are cut off,
and the shares are added up every millisecond. With three trackers as many play as with none. When their tracker dies, the same viewers play on and lose no video.

The first 20 seeds passed, and I took the design for right. More seeds showed five holes, all with two origins:

| Seed | Hole |
|---|---|
| 31 | In a long partition, both sides counted all trackers' old places as their own. |
| 29 | One origin took over before the other had noticed the partition. |
| 85 | An origin that restarted inside a partition took half of the budget, though the other side had most of the places. |
| 115 | As a partition healed, both were active for a moment, and each had the whole budget. |
| 401 | The origin restarted within a second of the partition, before it had told its trackers of any. |

With those mended, 201 seeds with a standby and 31 without pass, of eight faults each. With liabilities ignored, the test fails at once.

## What is left

- If the origin restarts *while* a tracker is cut off, it knows nothing of that tracker's running leases. Shares still add up, but leases can exceed the budget until those run out.
- If an origin and every tracker on its side restart together, inside a partition, nobody remembers its share, and it takes half of the budget.
- A prefix may have a third of each tracker's share. One whose viewers all call one of several open trackers has less than a third of the budget.
