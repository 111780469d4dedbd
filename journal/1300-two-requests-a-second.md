# 1300. Two requests a second, longer leases, and no budget

An object held four generations, and a generation at most 38 kB. So above 2.4 Mbit/s requests grew with the bitrate: 6.6 a second at 8 Mbit/s.
At 1 for a million requests and 0.005 for a GB, those cost more than the bytes.

## Spans

An object now spans 4 to 64 generations: the fewest that keep a viewer to two requests a second. So it holds about the same time at any bitrate.
The span follows the declared rate, or the mean of a minute, and narrows only with 15% to spare.

- The span is a digit of the object's number, so a cache's pattern for paths is unchanged.
- Each span has its own keys, and a lease goes on fetching the span that it was granted. The store keeps generations, and joins them when asked.
- `league` at a quarter of its size (simulated, seed 1) went from 88,606 requests to 29,157.

## nginx's ceiling

nginx bounds the bill by counting requests, and cannot count one as several.

| Option | Why not |
|---|---|
| Count every request as the largest object | A ladder's lowest rendition could use only a quarter of the budget. |
| One limit for each span | Each could fill the budget, so together they would exceed it. |
| Split each limit into equal parts, and count a request against one part for each 152 kB | Chosen. The parts are drawn at random, so each needs a burst of 20 or more. |

The file tells the origin the widest span that it can count. With a file from 0.4, which says nothing, objects stay at four generations.

## Longer leases

Each renewal by a browser costs its tracker a TLS handshake, and 400,000 holders of 25 s leases would make 16,000 a second.
A lease now lasts 5 ms for each holder at that tracker, from 25 s up to 120 s, which is within the life of its keys.

An origin keeps a lost tracker's share for as long as its leases may last, and must not take a stolen one's word for that.
A flat bound of 120 s would hold a small broadcast's budget five times as long for nothing. So the length is also bound by the budget,
at 5 ms for each Mbit/s, which every server knows. The same bound says how long a place from another tracker or run stands.

## No budget

With `--edge-budget unlimited`, leases still carry the keys and the counts for the bill, but are entered in no window, and nginx limits nothing.
