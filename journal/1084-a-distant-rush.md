# 1084. A distant rush

## The problem

`make storm RATE=4444 DURATION=24 CORES=4 ROUND_TRIP_MS=100` collapsed [in spite of admission](1081-admitting-callers.md). The links and the generator kept up. Counters inside the origin showed three causes.

- **A join's signals come 2 to 4 s after it is accepted.** With no limit at first, and then one that rose by a fifth each second, 13,000 were in before that work arrived.
- **Delay made more work.** Once four hops took over 1.2 s, offers were repeated, and each copy was answered. Signals stayed at 100,000 a second while only 300 callers a second got in.
- **Video waited for a thread after each write,** since the kernel took nothing that it could not send at once.

The 20,000 descriptors ran out too, after the delay had set in. Nobody was then refused by the limit, which can switch the batching of signals off.

## What was tried

That storm, without Chromiums, on virtual machines of 32 cores. One run each. Compare only within a machine.

| Machine | Origin | Joins a second, second half | Longest still on HTTP, s |
|---|---|---|---|
| A | As before | 0 | 26.4 |
| A | The kernel takes a backlog of video | 205 | 2.9 |
| A | STUN's lag counts as delay | 381 | 6.8 |
| A | Both, and every delay counts threefold | 433 | 0.4 |
| B | The backlog; and while behind, it goes on shedding and drops repeated signals | 982 | 0.6 |
| B | The backlog, shedding while behind, and a steadier limit | 1,055 | 0.2 |
| B | **All of those two rows** | 1,047 | 0.3 |
| B | And twice the proportional term | 1,058 | 0.4 |
| C | **As chosen,** three runs | 1,009, 989, 972 | 2.0, 0.4, 0.3 |

The steadier limit comes in as soon as there is a rush and any delay. It starts at 500 for each thread, rises beyond that by 4% a second, and falls by at most 15%.
With it, the worst second had 526 joins, against 215. Dropping repeats adds nothing to it here. That stays because it ends a collapse where the first limit is too high.

| On machine C | Before | After |
|---|---|---|
| `RATE=7500`, second half | 1,047 | 1,092 |
| The same, worst second | 401 | 593 |
| `RATE=1000 PAGE=1`, side by side | 163, 162 | 161, 162 |

## Wrong guesses

STUN's thread is saturated by keepalives from the twelfth second, and joins go on all the same. Counting its lag took `RATE=7500` from 1,151 to 773.

## What is left

The aim of 1,200 of 7,500 is still missed. The cores are full, and the descriptors run out for a few seconds. The one still of 2.0 s is not traced.

`costly_handshakes` is a real regression. Side by side in three rounds, the origin used 0.74 to 0.81 cores, and 0.4.0 about 0.42.
The thread that accepts takes 0.16 cores, and the gateway's worker is woken three times as often. Having the driver poll its inbox after batches of one or two changed nothing.
