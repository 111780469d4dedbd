# 1171. One cap for many threads

## The problem

Each write took the cap's lock or the window's six times, and each read twice. Every socket was also measured in turn, whether or not anything had happened on it: 118 of a join's 360 system calls.
A round of measuring was due after a fixed number of segments, so its cost for each join grew with the number of open sockets.

## Dividing the cap

| Option | Judgement |
|---|---|
| A cap of its own for each thread | The edge, a proxy or a carrier's NAT would get one thread's share, or else each prefix would get its share once for every thread. Not built |
| Atomic buckets | A decision reads three meters and two buckets, so every write would still move those cache lines between cores. Not built |
| **A purse** | Chosen |

While the budget has room, it says yes to every light prefix. So a thread may spend 12 kB, for at most 5 ms, on signalling and STUN. It notes who had each byte, and hands the notes in under one lock.
With the purse come the prefixes that have had over 5% of the budget. Those, and everyone while the budget is short, are judged for each write as before. So the rules against floods are unchanged.

All purses together hold at most 0.2% of a second's cap, of the 2% that is left unused. A server with one thread has none. The window's counts by prefix are atomic counters, by hash.

## Measuring less

The kernel counts every segment that the host sends. We take off those that we wrote, or found by measuring. What is left bounds what all sockets still owe.

- A socket that has been read or written is measured once, a little later: after 500 ms at a cap of 1 Gbit/s, and at the next tick under 20 Mbit/s.
- That wait shrinks as the unexplained segments near their limit, and as the window fills.
- At the limit, every socket is measured. The limit is 0.1% of a second's cap up to 100 Mbit/s, and 1% from 1 Gbit/s. It was 0.1% up to 200 Mbit/s, and then up to 1%.

What a sweep finds must not count as explained, since it has been written off already. It would hide the next tick of a flood that moves from socket to socket.

Paying a header ahead for each read would keep the count at zero. We left that, since a stranger's segments would then no longer look unasked, and would escape muting.

## Measured

In profiles of 600 joins a second on a busy machine, `getsockopt` went from 2.0% of 4.9 ms a join to 1.2% of 2.9 ms. The purse was not timed by itself.

**`costly_handshakes` is better, and not cured.** Its limit is 0.5 cores. A first run took 0.36, and we unlisted the issue on that alone, which was wrong.
Later runs, at a load of 60 to 90, took 0.63 and 0.52, and then 0.57 and 0.54 beside the old code's 0.72 and 0.59. Two more were starved, and proved nothing. What remains is not traced.

The audit's attacks have caps of at most 200 Mbit/s, so they meet one thread and no purse. Unit tests in `egress/tests.rs` flood eight purses on simulated time.
