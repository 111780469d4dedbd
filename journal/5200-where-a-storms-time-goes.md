# 5200. Where a storm's time goes, before and after cards

**The problem.** One origin on four cores is to let in 4,444 browsers a second. With [cards](5151-cards-in-the-page.md) it lets in nearly twice as many as 0.6.0 did, and **misses every target.**

`make storm RATE=4444 DURATION=90 CORES=4 LOSS=0.05 ROUND_TRIP_MS=100`, on an idle EPYC of 32 virtual cores. The browsers are scripted, and the links emulated. There is one run of each.
*Before* is 0.6.0 with the report's new figures. Its host withheld about a tenth of the machine's time, so it may be a little low.
*After* is cards without the last fix of 95472ff0, which stops a repeated announcement from opening a second connection.

| | Before | After | Goal, or limit |
|---|---|---|---|
| `joined` | 0.31 | 0.53 | 0.995 |
| Joins a second, in the second half | 1,325 | 2,464 | 4,444 |
| Processor for each that joined in time, ms | 2.7 | 1.6 | 0.9 at most; the roofline is 0.2 |
| Descriptors | 18,318 | 19,508 | 12,000 |
| `origin_peak` | 0.39 | 0.42 | 0.35 |
| The longest that a watcher stood still, s | 0.8 | 0.8 | 1.5 |

The roofline is one TLS handshake at 0.125 ms, seven packets at 9 µs, and the tracker. The least time for a join is four round trips and the making of twelve cards: 0.52 s.

## The phases of a join

Seconds from arrival until the phase had ended, over those who joined within their 30 s. The last two columns are its mean length in the middle fifth of joins, and in the slowest 1%.

| Phase | | 50% | 90% | Last | Typical | Slowest 1% | Never ended it |
|---|---|---|---|---|---|---|---|
| TCP | Before | 0.12 | 0.14 | 5.2 | 0.27 | 0.21 | 0 |
| | After | 0.11 | 0.13 | 5.2 | 0.32 | 0.23 | 0 |
| TLS, with the waits after refusals | Before | 1.74 | 20.1 | 29.0 | 1.33 | 28.1 | 223,174 |
| | After | 1.92 | 19.4 | 29.8 | 1.64 | 28.8 | 117,757 |
| Admission | Before | 2.70 | 20.5 | 29.3 | 1.34 | 0.47 | 1,858 |
| | After | 2.50 | 19.8 | 30.0 | 0.64 | 0.37 | 1,420 |
| The first parent | Before | 3.57 | 21.2 | 30.0 | 0.87 | 0.75 | 3,364 |
| | After | 2.51 | 19.8 | 30.0 | 0.00 | 0.00 | 0 |
| Eight parents and the time | Before | 3.77 | 21.4 | 30.0 | 0.22 | 0.13 | 524 |
| | After | 2.58 | 19.9 | 30.0 | 0.08 | 0.11 | 10,704 |

**Once a browser has a connection, its join takes 0.7 s, where it took 2.4.**

## What the server was doing

Cores, of its four, in the second half. A join touches no disk.

| | Before | After |
|---|---|---|
| Computing, in the program | 1.86 | 2.66 |
| In the kernel, which is sending and receiving | 1.66 | 0.98 |
| Taken by other programs | 0.14 | 0.09 |
| Idle | 0.34 | 0.27 |
| Its busiest thread | 0.46 | 0.66 |
| Threads that were waiting for a core | 3.6 | 2.2 |
| STUN requests for each arrival | 46 | 1.1 |

**Why the last were last:** the server was busy, and reset them before TLS. They then waited 1, 4 and 16 s. It is no tail of slow work: once in, the slowest 1% were quicker than the rest.
The 10,704 that had a parent and never joined are not traced.

## What a join costs

`joins_per_core_s` on three cores with no loss or delay, by turns, three runs of 20 s each. The goal was three times as many.

| | 0.6.0 | Cards | Medians' ratio | POSTs a join |
|---|---|---|---|---|
| Free, 1,000 a second | 499, 623, 608 | 903, 924, 843 | 1.5 | 5.3 |
| Paid, 700 a second | 374, 466, 443 | 529, 533, 499 | 1.2 | 7.1 |

With 30% of NATs changing ports, a storm of 30 s had `joined` 0.48 against 0.59, and 21 STUN requests for each arrival.

## What stands in the way

- **Requests.** The prototype made two. A page makes three, since it must hear the policy on RTP before it makes a card, and the first thousand browsers go on announcing. Each costs about 0.12 ms.
- **Second connections.** 1.35 were opened for each arrival, though only 0.7 got in. The fix above is for that.
- **Cards as text.** The first build took 3.4 ms a join unoptimised, mostly in `malloc` and in checking descriptions, since every deck was parsed on each thread that it passed. Decks now stay packed.
  The program's share is still 1.1 ms a join under overload, and that has not been profiled at the full rate.
