# 1520. Overloaded trackers stay near their capacity

## The problem

[On 31 machines](1364-a-storm-on-many-machines.md), trackers that were offered too much let in a twentieth of it, and an app on HTTP stood still for 38 s.

That run's logs show two things. Load grew for 45 s at a steady rate of arrivals, as young leases would make it. Then the storm's own tunnel, on the same cores, fell seconds behind: a tracker's machine had 65% of its packets late, and the tracker warned that no origin answered.
A tracker judges its load by its own queues, so it could not see that one, and with no origin it grants no lease. We take that for the cause of the 38 s. A network card drops packets where that tunnel queues them.

The rest shows on one machine, with no tunnel:

```sh
make storm RATE=3000 DURATION=40 CORES=1 TRACKERS=4 PAID=1 HTTP_SHARE=0.2
```

## Four loops

| Overload caused | Which cost | Now |
|---|---|---|
| A refused newcomer moved to the next tracker at once, and each socket backed off by itself | Calls multiplied by the number of trackers | It tries three, then the origin, and then stays at each for 12 s or more. If no server has answered its STUN, that is 3 s |
| A small tracker fell below 250 joins a second, and so out of its [rush](1154-sockets-held-briefly.md) | Dearer joins, just when it was short | A rush lasts down to 25 a second |
| The limit on callers fell to what suits joins, and a renewal counted as one | Holders were refused, even with no newcomer let in | A known address counts as a quarter, unless its prefix is heavy |
| Young leases | Four more handshakes for each holder | [1521](1521-leases-in-a-crowd.md) |

A viewer that is watching still moves at once. The origin comes fourth because a page's policy may forbid every tracker, which looks the same as refusal.

## Measured

Release builds without LTO, by turns, on 16 idle cores, with six apps watching. Every run was valid, and no watcher missed anything. `3e5937f7`, on the branch `overload-trial`, has a switch for each change.

| | Joins a second, second half | Sockets tried, thousands |
|---|---|---|
| Before, `e74c6ad5` | 906, 744, 781 | 1,285, 1,374, 1,316 |
| **All four** | **1,396, 1,534, 1,282** | 727, 684, 749 |
| Without the first | 709 | 1,428 |
| Without the second | 1,126 | 807 |
| Without the third | 1,225 | 787 |
| Without the fourth | 1,159 | 778 |

The last four are one run each, beside a heavier neighbour, so only the first of those is beyond doubt. No lease lapsed in any.
The third loop showed with trackers of half a core on a busy machine: the limit lay at its floor of 100, and 2,261 leases lapsed. We did not repeat that run with the cure.

## Left

If a tracker dies while all are overloaded, its holders are strangers at the others, and few get in at first. With that and the origin's death added to this storm, 2,200 to 3,900 leases lapsed, and joins fell to between 270 and 600 a second. The generator was late in those six runs.
Trackers could tell each other their holders' addresses. With thirty trackers a holder has thirty tries, so it should matter less.
