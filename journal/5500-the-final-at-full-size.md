# 5500. The final at full size, and where its time goes

## The questions

One machine of 32 cores holds a few thousand packed apps, and its packets never leave it.

1. With one socket for each pack, does a machine of eight cores hold 1,600 apps, tunnels included? Seven machines answer that.
2. Do several trackers' swarms hold, with bundles that are spread over many machines? About 40,000 apps answer that.
3. Do the shipped servers and the swarm hold the brief's 400,000, and where does the time go?

## The runs

These are all the runs that were made. Each is `scripts/final.py` on seed 1, with the shipped servers, and a pack of about 200 apps for each core.
The machines were virtual, with EPYC cores, about 2 ms apart. Links are emulated. The builds had no LTO. No browser watched.
From run 2 on, the machines of the origin and of one tracker really lost power at 130 s, with what they had not synced.

| Run | Crowd | kbit/s | Viewers' machines × cores | `served` | `on_time` | Join p50, p99, s | Delay p50, s | `wire_cost` | Late packets | Core-hours |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 6,400 | 500 | 4 × 8 | 0.9999 | 1.0000 | 1.66, 5.78 | 2.53 | 1.272 | 1.4% | 4 |
| 2 | 40,000 | 500 | 100 × 2 | 1.0000 | 1.0000 | 1.70, 4.28 | 2.35 | 1.264 | 1.4% | 27 |
| 3 | 400,000 | 500 | 235 × 8 | **0.8525** | **0.8977** | 2.34, never | 3.46 | 1.542 | 9.2% | 306 |

No run had a violation. Run 1 had a tick of 8 ms. The others had that of journal 5252, cheaper handshakes, and all their trackers open ahead.
A first try on one machine that was busy with other work served 0.08, and the older lab beside it 0.02. It says nothing but that the machine was busy.

## Run 3: where the time went

**The limit.** The last viewer asks 90 s after kick-off. Its picture needs a round trip to a server, one to a parent, and the keyframe's bytes.
The mean round trip to the servers is 0.10 s by the scenario's table, a near parent is 0.05 s away, and access lines add about 0.07 s to the two. A keyframe's generation takes about 0.1 s from twelve parents.
So a join needs about **0.3 s, and the rush 90.3 s.** That is argued, and not measured. Run 2 finished in 95.8 s, with a typical join of 1.7 s. Run 3 never finished.

| Seconds from kick-off | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- |
| Asked | 44.99 | 80.97 | 89.13 | 90.13 |
| A server answers | 45.31 | 81.33 | 89.50 | 93.32 |
| Another viewer answers | 46.07 | 82.23 | 90.65 | never |
| First packet of video | 46.70 | 83.04 | 91.55 | never |
| First generation verified | 47.20 | 85.90 | 130.91 | never |
| First picture | 48.20 | 89.03 | never | never |
| Steady picture | 48.24 | 89.43 | never | never |

| Seconds from asking | Half | 90% | 99% | 99.9% | Last |
| --- | --- | --- | --- | --- | --- |
| A server answers | 0.25 | 0.65 | 2.00 | 2.78 | 5.90 |
| Another viewer answers | 0.83 | 2.10 | 5.49 | 12.10 | never |
| First packet of video | 1.45 | 3.20 | 7.35 | 16.09 | never |
| First generation verified | 1.88 | 4.39 | 70.44 | never | never |
| First picture | 2.34 | 5.99 | never | never | never |
| Steady picture | 2.34 | 6.27 | never | never | never |

| Machines, from 40 to 129 s | Computing | Kernel | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- |
| The origin's | 11.7% | 23.5% | 0.5% | 38.3% | 26.0% |
| Other servers' | 10.0% | 26.7% | 0.1% | 19.4% | 43.9% |
| Viewers' | 19.5% | 15.1% | 0.0% | 21.3% | 44.1% |
| The busiest of those | 11.6% | 8.0% | 0.1% | 70.7% | 9.5% |

| Why the last were last | The slowest 1% | All |
| --- | --- | --- |
| Longest step: a server answers | 0.0% | 2.7% |
| Longest step: another viewer answers | 0.0% | 29.6% |
| Longest step: first packet of video | 0.1% | 26.2% |
| Longest step: first generation verified | 12.1% | 13.4% |
| Longest step: first picture | 60.2% | 26.5% |
| Longest step: steady picture | 27.5% | 1.6% |
| Paused or cut off meanwhile | 25.1% | 1.6% |
| Over 1% of its machine's packets were late | 100.0% | 49.3% |
| In region 0 | 49.9% | 50.1% |
| Asked from 110 to 120 s | 16.6% | 9.9% |
| Uplink under 792 kbit/s | 51.3% | 50.0% |

*Kernel* is nearly all sending, receiving and waking. *Stolen* is time in which a virtual core was ready to run, and its host ran something else. Idle machines wait for packets and for the next tick.

**The last were last because their machines were slow.** By tenths of the viewers' machines, ranked by late packets, from 80 to 250 s:

| Tenth | Computing | Kernel | Stolen | Late packets | Frames missed after the first picture | Never had a picture | Join p99, s |
|---|---|---|---|---|---|---|---|
| 1 to 5 | 31 to 33% | 17 to 18% | 3 to 12% | 0.3 to 3% | 0.02% at most | 0.04% at most | 12 to 14 |
| 6 | 34% | 18% | 12% | 5% | 0.5% | 0.06% | 13 |
| 7 | 34% | 18% | 14% | 10% | 3% | 0.2% | 18 |
| 8 | 35% | 18% | 19% | 22% | 14% | 1.2% | 49 |
| 9 | 33% | 16% | 31% | 43% | 33% | 3.7% | 88 |
| 10 | 29% | 13% | 46% | 74% | 44% | 38% | 134 |

- **The swarm held around the starved.** A quarter of all parents were too slow, and viewers on sound machines still lost almost nothing, through the origin's death too.
- **Newcomers did not escape.** On sound machines the slowest 1% took 12 s, against 4.3 in run 2. Four trackers' machines were starved too.
- **Overload feeds itself.** Starved viewers ask for more parents: a tracker gave about 5,000 answers a second for 25,000 viewers, and in run 2 about 1,200 for 33,000.
- **The lab woke too often.** With a fifth of the crowd there, the kernel already took 14% of each machine. Packs woke every 2 ms, tunnels every 1 and the orchestrator every 2. They now wake every 16, 4 and 16.
- Three hosts failed in the last 20 ms, by sending an order to a pack that had just ended. That is fixed.

## Run 2, for comparison

| Seconds from kick-off | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- |
| Asked | 45.33 | 81.15 | 89.05 | 90.00 |
| A server answers | 45.52 | 81.34 | 89.25 | 92.73 |
| Another viewer answers | 45.93 | 81.78 | 90.04 | 92.99 |
| First packet of video | 46.36 | 82.22 | 90.52 | 93.45 |
| First generation verified | 46.54 | 82.44 | 90.74 | 93.85 |
| First picture | 46.82 | 82.72 | 91.33 | 95.77 |
| Steady picture | 46.82 | 82.72 | 91.33 | 95.77 |

| Seconds from asking | Half | 90% | 99% | 99.9% | Last |
| --- | --- | --- | --- | --- | --- |
| A server answers | 0.18 | 0.37 | 2.10 | 2.42 | 2.90 |
| Another viewer answers | 0.56 | 1.28 | 2.43 | 2.97 | 4.41 |
| First packet of video | 1.09 | 1.95 | 3.02 | 3.59 | 4.95 |
| First generation verified | 1.37 | 2.39 | 3.49 | 4.09 | 11.06 |
| First picture | 1.70 | 2.94 | 4.27 | 5.15 | 12.36 |
| Steady picture | 1.70 | 2.94 | 4.27 | 5.15 | 12.36 |

| Machines, from 40 to 123 s | Computing | Kernel | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- |
| The origin's | 3.5% | 12.3% | 0.4% | 12.9% | 71.0% |
| Other servers' | 3.7% | 12.6% | 0.1% | 13.7% | 69.8% |
| Viewers' | 15.7% | 18.7% | 0.1% | 8.7% | 56.9% |
| The busiest of those | 11.4% | 19.0% | 0.1% | 47.7% | 21.8% |

| Why the last were last | The slowest 1% | All |
| --- | --- | --- |
| Longest step: a server answers | 86.0% | 8.0% |
| Longest step: another viewer answers | 4.3% | 25.6% |
| Longest step: first packet of video | 1.6% | 36.8% |
| Longest step: first generation verified | 0.8% | 8.0% |
| Longest step: first picture | 7.2% | 21.7% |
| Longest step: steady picture | 0.0% | 0.0% |
| Paused or cut off meanwhile | 0.0% | 0.0% |
| Over 1% of its machine's packets were late | 22.6% | 14.2% |
| In region 0 | 41.6% | 50.0% |
| Asked from 120 to 130 s | 10.7% | 10.2% |
| Uplink under 798 kbit/s | 66.3% | 50.0% |

The slowest waited 1.5 s for a first answer. That fits the viewers who restart after a tracker has died, and try that one first. It was not traced further.
