# 1500. The copy that waited

**The problem.** In [the check on seed 17](1482-the-check-on-seed-17.md), an origin that was lost with its disk took the last 14 generations of the rewind window with it. That is 2 s, and the promise is about one.
The same seed lost 6 when run again, so the lag varied. Reading the code gave four reasons for it:

| | Could add | Now |
|---|---|---|
| The copy took its turn among viewers' old video, and 16 were seeking | 3 s | It goes first, within the same share of the cap, unless it is over 30 s behind. |
| A call that failed or brought nothing was followed by a long sleep | 2 s | It slows down only after 10 s with nothing. |
| Each call opened a connection, on a path that loses 5% | 1 s for a lost SYN | One connection stays open. |
| It asked twice a second | 0.5 s | Every 0.15 s |

We changed all four at once, and did not measure each alone. A viewer who waits is served later, but what is not copied may be gone for good, which is why the copy goes first.
We did not make the origin wait for the copy before it sends a generation. That would lose nothing, but live video would then depend on the standby.

The run `rewinders`, on a machine with a load of 90 to 160:

| | Seed | Generations lost | Old video jumped by |
|---|---|---|---|
| Before | 17, 17 | 14, 6 | 2.5, 1.5 s |
| After | 17, 17 | 2, 1 | 0.9, 0.8 s |
| | 41, 42, 43 | 2, 0, 2 | 0.7, 0.9, 1.5 s |

The first of those is the earlier check's, at a load of 20. The jump includes the takeover itself.
Seeds 41 and 42 were each run once before that, and gave no verdict, since the machine was too busy. They lost 1 and 3.
