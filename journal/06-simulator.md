# Simulating 400,000 viewers on the shipped core

**The problem.** The final is some 2 × 10¹⁰ packets among hosts whose state is far larger than any
cache. To finish in 20 minutes on 32 cores, a packet may cost 1.9 µs in all: sending, carrying and
receiving. And one seed must give one report on any number of threads, or a failure cannot be replayed.

All figures are from a 32-core Xeon virtual machine that was doing other work, often a great deal.
Processor time per packet varied by a quarter between identical runs, and wall time by far more.

## The design

- **Windows, not a heap of events.** No packet is quicker than half the least round trip plus the
  least access delay: 17 ms in our scenarios. Within such a window hosts cannot affect each other, so
  each handles all its packets and timers together, and is fetched from memory once.
- **A window waits for shards, not threads.** Threads claim their own shards first and then anyone's.
  An idle thread yields for 200 µs and then sleeps.
- **Packets lie end to end in pages**, by the receiver's shard and then by window.
- **The same result on any threads.** Each host has its own random streams, its packets are sorted by
  time and sender, and the figures are sums of integers. Taking the sender out of that sort makes the
  test for this fail, as it should.

A global heap and optimistic execution with rollback were not built: the first cannot use a second
core, and the second needs a copy of each node's state.

## The engine alone

A toy role sent 300 packets a second to twelve peers, and did nothing else. Nanoseconds of processor
time a packet:

| Engine | 10,000 hosts, 8 threads | 10,000 hosts, 32 threads | 403,000 hosts, 32 threads |
|---|---|---|---|
| Pages from the allocator, 8 shards a thread | 165 | 653 | 485 |
| Pages reused by the thread that read them and fetched ahead, 4 shards a thread | 180 | 382 | 297 |
| The next host fetched ahead too | 166 | 303 | 275 |

We had assumed that appending to a page is free. It was the largest cost, 27% of the big run: hundreds
of pages are filled in turn, and each new line was last held by another core.

More threads than idle cores do harm. With the machine's load near 40, the last row took 26 s of wall
time on 32 threads and 10 s on 8, since a thread that is put aside in mid-shard holds up the window.

## With the real core

| Run | Threads | Packets | ns a packet | Memory |
|---|---|---|---|---|
| `club.toml` | 1 | 7.8 million | 898 | 69 MB |
| 19,000 viewers for 22 s | 6 | 107 million | 1,618 | 2.6 GB |
| 63,000 viewers for 30 s | 14 | 463 million | 1,881 | 9.9 GB |
| `rehearsal.toml`, on a later core | 16 | 462 million | 1,833 | 1.1 GB |

The rehearsal took 847 s of processor time, and 143 s on the wall with the load between 120 and 250.
About a sixth of the time is the engine's. Most of the rest is the core waiting for memory, spread thinly:
no line has more than 6%.

Tried, in pairs run side by side:

| Change | Result | Kept |
|---|---|---|
| Fetch a host's packets and line ahead of its turn; at most 512 hosts a shard, not 1,024 | 2,039 → 1,950 ns | Yes |
| 4, 8 or 16 shards for each of 4 threads | 17.0, 16.2 and 15.9 s; again 19.3, 17.9 and 16.5 s. On 16 threads, lost in the noise | 8 a thread, and at least 64 |
| Windows of 28 ms, got by raising the least access delay | 1,618 → 1,501 ns | No |
| Let the allocator take pages back when another thread frees into them | 539 → 543 MB | No |

The third was a cheap trial of letting each host run ahead by its own access delay, which would make
windows about that long. We expected a fifth, and 7% does not pay for hosts with different horizons.

We also blamed memory use, 95–160 kB a viewer, on threads freeing each other's allocations. One thread
needed 474 MB where four needed 539, so that is a small part of it.
