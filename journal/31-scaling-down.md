# A storm at an eighth of the bitrate

**The problem.** 100,000 viewers at 2 Mbit/s send 250 Gbit/s. On 250 small machines that is a gigabit
each, several times what they can do. The storm is about joins, though, and those do not depend on the bitrate.

## What scaling distorts

| | 2 Mbit/s | 250 kbit/s |
|---|---|---|
| Blocks in a generation, and its length | 32, 150 ms | 8, 300 ms |
| A full packet on the slowest uplink, links scaled exactly | 20 ms | 164 ms |
| `wire_cost` | 1.22 | 1.37 |
| Handshakes, tracker answers, signed time | as they are | the same bytes, so eight times the share |
| Bytes to code, hash and encrypt | all | an eighth |

Headers, manifests and reports do not shrink, small generations mix less, and a packet takes longer to
leave. All of that makes the scaled storm *harder* than the real one. The processor's load is the one
thing made easier, which is why there is also a run at the full bitrate.

## How we allowed for it

- **Uplinks are 140–2,800 kbit/s, not 62–2,500.** The slowest gets about 80 kbit/s more, and the fastest 12% for
  the higher wire cost. With exact scaling, 5,000 viewers gave `served` 0.957 and a queue of 820 ms at p99.
  This over-compensates: `supply` ÷ `wire_cost` is 1.95, against 1.59 in the final. So this storm tests joining
  at the final's rate, and not the final's shortage of upload.
- **Downlinks start at 1,750 kbit/s, not 1,250.**
- **Four separate trackers**, since the origin's cap was scaled and its tracker's work was not.
- Regulars, arrival rate, loss, delays and faults are the final's.

We did not go lower. At 100 kbit/s a viewer sent only a tenth fewer packets, and needed twelve times
the supply to play at all.

## What it found

The first scaled runs collapsed (`served` 0.12 at 250 kbit/s), and with ample supply every viewer was
still a uniform 4.2 s behind. We blamed the origin's cap, and quadrupled it to no effect. Logging one
generation showed the origin pushing almost nothing. Pulls of up to four packets go first, as repairs; four
packets are half of a small generation; so pulls took the whole uplink, and pushes expired in the queue.

| 1,500 viewers at 250 kbit/s | `served` | `ready_s.p50` |
|---|---|---|
| As it was | 0.801 | 4.6 |
| Repairs bounded by time, not count | 0.918 | 4.2 |
| And lanes priced with their fixed costs | 0.9999 | 4.1 |
| And at least 16 smaller blocks | 0.9999 | 2.3 |
| Instead of that, pushes first while they are backed up | 0.998 | 1.9 |

We took the last, which sends no more packets, for slow streams only: at 2 Mbit/s it raised `join_s.p99`
from 5.5 to 9.3 s. The budget for repairs in `supply/pulls.rs` has since replaced it at every bitrate.

## What real machines have shown of it

The whole storm once, on the 215 machines that we could get, and parts of it before (`docs/results-machines.md`).

| Viewers | Machines | Arriving a second | `served`, real / simulated | `join_s.p99`, real / simulated |
|---|---|---|---|---|
| 5,150 | 8 | 250 | 1.0000 / 1.0000 | 4.35 / 4.31 |
| 22,660 | 56 | 1,100 | 1.0000 / 1.0000 | 4.08 / 4.01 |
| 41,200 | 56 | 2,000 | 0.9994 / 0.9995 | 6.77 / 6.38 |
| 103,000 | 215 | 5,000 | 0.9977 / 0.9993 | 9.06 / 6.99 |

The slowest joins lengthen by over two seconds between the second row and the third. We would have blamed the crowded machines,
but the simulator does the same, so it is the protocol's doing; we have not traced it.

We launched the last 11 s late, which the early viewers are charged for. Those of the storm itself had 0.9996 and 6.89.
Forty seconds were not enough to copy the program to 215 machines and start it.
