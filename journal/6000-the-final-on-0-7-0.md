# 6000. The final on 0.7.0

## The question

[The last run](5500-the-final-at-full-size.md) of 400,000 served 0.982. It lost most on machines whose hosts stole their time, and the rest to a starved origin.
With a cheaper lab, more cores for it, and [an origin that books less when it is starved](5752-an-origin-that-keeps-being-stopped.md), does the code of 0.7.0 serve 0.99? One machine cannot hold that crowd.

**No. It served 0.968, and `on_time` was 0.976, with no violation.** The hosts stole more than before, and that outweighed the gain.

## The run

There was one, on the product code of `549ccb6a`. It is `scripts/final.py 400000 --kbps 250 --by-hand`, on seed 1, with the shipped servers and packed apps. Links are emulated, and no browser watched.
The machines of the origin and of one tracker really lost power at 130 s. Two machines that others could not reach were left out, and none was chosen for its speed. It took 323 core-hours.

| Run | Viewers' machines × cores | Stolen in the rush | `served` | `on_time` | Join p50, p99, s | Delay p50, s | `wire_cost` | Late packets |
|---|---|---|---|---|---|---|---|---|
| 4, of journal 5500 | 213 × 8 | 14% | 0.9817 | 0.9875 | 2.49, 24.6 | 4.41 | 1.586 | 4.5% |
| **5** | 230 × 8 | 20% | **0.9685** | **0.9764** | 2.53, 23.8 | 4.46 | 1.607 | 6.7% |

The simulator was not run again at this size. For run 4 it gave 1.0000.

**The lab was built to be cheaper,** with fat LTO, `-C target-cpu=x86-64-v3`, and `-C profile-use` on a profile of a final of 600. The three were not measured apart. The servers had thin LTO and no profile.
With 190 viewers for 60 s, side by side with a build that had no LTO, it took 13.5, 14.4 and 14.4 processor seconds, against 15.5, 16.4 and 17.4. Those leave out the servers, and are good to 0.5 s.

## Where the time went

The limit is still 90.3 s for the rush and 0.3 s for a join, [as argued before](5500-the-final-at-full-size.md#run-3-where-the-time-went).

| Seconds from kick-off | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- |
| Asked | 45.06 | 81.01 | 89.13 | 90.18 |
| A server answers | 45.32 | 81.28 | 89.40 | 92.89 |
| Another viewer answers | 45.87 | 81.91 | 90.04 | never |
| First packet of video | 46.54 | 82.68 | 90.96 | never |
| First generation verified | 46.84 | 83.26 | 91.66 | never |
| First picture | 47.17 | 83.84 | 93.82 | never |
| Steady picture | 47.17 | 83.87 | 94.01 | never |

| Seconds from asking | Half | 90% | 99% | 99.9% | Last |
| --- | --- | --- | --- | --- | --- |
| A server answers | 0.23 | 0.38 | 1.53 | 2.32 | 6.58 |
| Another viewer answers | 0.76 | 1.33 | 2.92 | 7.24 | never |
| First packet of video | 1.51 | 2.30 | 4.60 | 10.07 | never |
| First generation verified | 2.02 | 3.10 | 6.35 | 18.66 | never |
| First picture | 2.53 | 3.83 | 14.86 | never | never |
| Steady picture | 2.53 | 3.83 | 23.85 | never | never |

| Machines, from 40 to 124 s | Computing | Kernel | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- |
| The origin's | 10.9% | 21.4% | 0.4% | 3.5% | 63.8% |
| Other servers' | 5.7% | 17.5% | 0.1% | 17.7% | 59.0% |
| Viewers' | 13.7% | 13.5% | 0.0% | 20.1% | 52.7% |
| The busiest of those | 8.6% | 6.7% | 0.1% | 71.2% | 13.4% |

| Why the last were last | The slowest 1% | All |
| --- | --- | --- |
| Longest step: a server answers | 0.0% | 1.3% |
| Longest step: another viewer answers | 0.2% | 19.9% |
| Longest step: first packet of video | 0.1% | 43.8% |
| Longest step: first generation verified | 2.8% | 15.1% |
| Longest step: first picture | 68.9% | 19.6% |
| Longest step: steady picture | 28.0% | 0.3% |
| Paused or cut off meanwhile | 14.5% | 0.1% |
| Over 1% of its machine's packets were late | 99.9% | 44.5% |
| In region 0 | 50.0% | 50.1% |
| Asked from 120 to 130 s | 25.4% | 10.0% |
| Uplink under 504 kbit/s | 50.8% | 50.0% |

By tenths of the viewers' machines, ranked by late packets, from 80 to 250 s:

| Tenth | Computing | Kernel | Stolen | Late packets | Frames missed after the first picture | Never had a picture | Join p99, s |
|---|---|---|---|---|---|---|---|
| 1 to 6 | 23 to 24% | 15 to 16% | 6 to 17% | 0.7 to 3% | 0.01% at most | 0.04% at most | 13 to 15 |
| 7 | 25% | 16% | 21% | 7% | 0.05% | 0.03% | 14 |
| 8 | 24% | 16% | 31% | 12% | 1.0% | 0.13% | 15 |
| 9 | 24% | 15% | 34% | 19% | 2.8% | 0.18% | 17 |
| 10 | 24% | 13% | 42% | 43% | 21% | 2.1% | 94 |

- **The last were last because their machines were slow.** Of the slowest 1% of joins, 99.9% were on a machine that was late with its packets.
- **The takeover does not show in the figures.** In seconds sampled 20 s apart, `served` was 0.9999 at 80 s with 171,000 connected, 0.971 at 120 s, 0.968 at 140 s and 0.958 at 160 s. So most of the fall came before the power was cut.
- **The standby sent 115 to 118 of its 125 Mbit/s** in each of those samples after the takeover. Its machine had little stolen this time, so this is no test of the fix for a starved origin.

## What stands in the way

- **The result follows what the hosts steal.** Up to about 20%, a machine's viewers lose almost nothing. Beyond 30% they lose, though the lab uses only 40% of its cores and a fifth of the time is idle.
  So the stops probably come in bursts, or on single cores, which a pack cannot leave. A seventh less work did not help that. Steady machines would, or packs that move between cores and machines. Neither was tried.
- **That slow viewers never recover is partly the product's.** A viewer that falls behind asks for more parents, which costs it more time. A bound on that is still missing.
- **Joins** wait for the same round trips as before.
