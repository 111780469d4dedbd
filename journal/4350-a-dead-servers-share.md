# 4350. A dead server's share of the edge

## The problem

In `league-faults` a tracker dies at 65 s and the origin at 72 s. On seed 3 the standby's pool was 5,996 Mbit/s of 12,000, and it charged all of the dead tracker's 6,966 to that. So the living tracker's share was zero, and newcomers waited for 40 s beside an edge that sent a quarter of its budget.

The same sums also overspent. A viewer that moved between parted origins counted for both, and a restarted origin could grant again what a cut-off tracker had leased.

## What was chosen

| Change | Why it is safe |
|---|---|
| **A share is charged to the origin that gave it.** A parted origin charges a lost tracker to its own part only if it gave the share. All liabilities together still fit in the whole budget. | If the giver is alive, it is charging that share itself. |
| **A tracker has a ceiling,** 8% of the pool above its last report. Once its orders have expired, only that much is kept for it. | It answers nobody without orders, and let nobody in beyond the ceiling. |
| **Room goes with a place.** Each side has half of what was free, plus the places that it sees come, less those that may have gone. Trackers that change sides are counted in the same way. | Each unit of room is on at most one side. |
| **Ties.** From 10 s after a parting, or at once for the origin that took over, a place's tag names its side. It brings no room to the other. Only tied places are given out again after a lapse. | A lapse is a crash or a move, and a tied place's move takes nothing away. |
| **Parted means not heard both ways.** | Otherwise one side starts its sums afresh while the other keeps its old share. |
| **A restarted origin takes a silent tracker of the link to be full,** for one lease, if no tracker remembers. | An origin with a new disk need not: it leads no old lease on to its run. |

The share could not simply be made small. It is also the measure for renditions (65%), quick starts (80%) and a network's third, so a tracker needs one and a half times what it uses. Hence the separate ceiling.

## What each gains

`league-faults` with a quarter of the viewers, half the rates and 130 s, simulated. These are the seeds that were tuned on.

| `served`; join p99, s | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 0.6 | 0.9706; 30.7 | 0.9779; 15.9 | 0.9105; 51.5 |
| Charged to the giver, and room goes with a place | 0.9763; 16.0 | 0.9820; 9.1 | 0.9694; 25.5 |
| And the ceiling | 0.9759; 25.3 | 0.9806; 10.8 | 0.9797; 13.8 |

The ceiling matters only where the tracker that dies is the open one, as on seed 3. On seed 1 it is the spare, and the differences are chance.

At full size, with [4351](4351-a-late-fetch-is-raced.md) too, one run each. Seeds 11 to 13 were not tuned on, and seed 3 is the one that showed the fault.

| 0.6, and then now | Seed 3 | Seed 11 | Seed 12 | Seed 13 |
|---|---|---|---|---|
| `served` | 0.9451, **0.9884** | 0.9899, 0.9886 | 0.9910, 0.9889 | 0.9923, 0.9911 |
| …of mobile phones | 0.855, 0.986 | 0.986, 0.986 | 0.988, 0.985 | 0.989, 0.984 |
| `quality` | 0.663, 0.709 | 0.691, 0.710 | 0.706, 0.703 | 0.710, 0.711 |
| Join p99, s | 40.2, 9.4 | 7.6, 7.9 | 7.8, 7.6 | 7.8, 8.1 |

So the collapse is gone, but **none of the three new seeds had it, and each serves 0.001 to 0.002 less.** Their `offload` is 0.01 lower too. Most of that loss is in mid-stream, and the edge had 3 to 9% more requests. It was not traced. Fetches that are raced while the origin is lost are one suspect, and the room that is written off after a lapse is another.
The goals of 0.995 and a `quality` of 0.8 are missed.

## The check

`hostile/partitions.rs` fills an edge that has room for nine places, of which seven are given out. It parts the servers and twenty viewers at random, both ways or one way. Three times it moves two fifths of the viewers and trackers across, and it restarts a server. The figure is the most that was played in ten seconds, at a place's price, over the budget.

| Design | Seeds over 1, with trackers restarting | With origins too | Worst |
|---|---|---|---|
| 0.6 | 6 of 27 | 5 of 27 | 1.16 |
| Places that lapse in the first 80 s are written off; no ties | 10 of 27 | 6 of 27 | 1.16 |
| Ties | 3 of 27 | 1 of 27 | 1.05 |
| And parted unless heard both ways; a place that comes back from the other side is forgotten | 8 of 72 | 4 of 72 | 1.26 |
| **And a tracker takes along the room that it keeps for absent holders** | 0 of 200 | 1 of 200 | 1.05 |

The one that is left has no trackers, and is the limit below. That test measures places. Real bytes are about a fifth lower.

## What failed, or was not built

- **Never reuse a place that lapses.** It is sound and simple. But HLS players never give a place back, so an origin whose standby has died would drain its edge over a match.
- **A window in place of ties.** We took it that viewers move only just after the parting. But parted origins take over from each other again and again, and each new run welcomes the last one's places.
- **Cut the newest places once the other origin is known to be alive.** A mistake in the sums would then cost holders their places at an ordinary takeover.
- **Take moved places off a lost tracker's liability.** With the ceiling the survivor is bound by its half, so this would add only an eighth. A place that was given back can be shown too, so it is not sound.
- **The whole budget for whoever hears most servers.** Here two of four survive, so it needs votes that change, and a restart forgets those.

## Why three things cannot all be had

They are the budget, a holder's place at either origin, and the reuse of a vanished holder's room. An origin that is shown a place cannot tell whether its giver is dead or parted. The giver cannot tell whether the holder has crashed or moved. If the first honours it and the second reuses it, the room is used twice. Ties give up the second of the three, and only after 10 s.

Likewise, an origin that restarts and hears nobody sees what it would at a first start. It must grant something, while its partner may hold nearly everything. A share kept on disk would close that for all but an empty disk.

## What is left

- The survivor has half of what was free, which holds `quality` down.
- Ties compare the two origins' wall clocks. One that is behind by some seconds lets its places move for that much longer.
- Quick starts and repairs that the other origin's own frontend granted before a parting are not in its heartbeats. They end within a lease.
- A tracker that is in no link, and that no other remembers, is unknown to a restarted origin.
