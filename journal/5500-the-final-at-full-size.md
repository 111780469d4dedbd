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
| 4 | 400,000 | 250 | 213 × 8 | **0.9817** | **0.9875** | 2.49, 24.6 | 4.41 | 1.586 | 4.5% | 308 |
| 4, simulated | | | 1 × 32 | 1.0000 | 1.0000 | 2.13, 4.36 | 3.61 | 1.517 | | 18 |

**The goal of 0.99 and 0.995 at full size was missed twice.** No run had a violation. Run 1 had a tick of 8 ms. The others had that of journal 5252, cheaper handshakes, and all their trackers open ahead.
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

## Run 4: where the time went

Four things changed at once, so none has a gain of its own: half the bitrate, fewer wake-ups in the lab, the viewer of journals 5251 and 5254 with the ration of calls that was later reverted, and a choice of machines.
All 256 first hashed for 4 s at once. The slowest 19 of the viewers' and 6 of the servers' were left out, and the standby got the fastest. The limit is the same 90.3 s.

| Seconds from kick-off | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- |
| Asked | 45.08 | 81.01 | 89.13 | 90.04 |
| A server answers | 45.31 | 81.27 | 89.40 | 92.26 |
| Another viewer answers | 45.85 | 81.89 | 90.00 | never |
| First packet of video | 46.48 | 82.61 | 90.89 | never |
| First generation verified | 46.80 | 83.06 | 91.40 | never |
| First picture | 47.13 | 83.55 | 92.50 | never |
| Steady picture | 47.13 | 83.57 | 93.14 | never |

| Seconds from asking | Half | 90% | 99% | 99.9% | Last |
| --- | --- | --- | --- | --- | --- |
| A server answers | 0.23 | 0.37 | 1.39 | 2.33 | 12.53 |
| Another viewer answers | 0.75 | 1.29 | 2.63 | 8.04 | never |
| First packet of video | 1.49 | 2.29 | 4.81 | never | never |
| First generation verified | 1.98 | 3.08 | 6.79 | never | never |
| First picture | 2.48 | 3.80 | 18.97 | never | never |
| Steady picture | 2.48 | 3.80 | 24.67 | never | never |

| Machines, from 40 to 124 s | Computing | Kernel | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- |
| The origin's | 9.9% | 18.6% | 0.2% | 2.3% | 69.0% |
| Other servers' | 5.5% | 15.9% | 0.1% | 14.4% | 64.1% |
| Viewers' | 16.2% | 13.0% | 0.0% | 14.3% | 56.4% |
| The busiest of those | 15.8% | 11.1% | 0.1% | 59.2% | 13.8% |

| Why the last were last | The slowest 1% | All |
| --- | --- | --- |
| Longest step: a server answers | 0.0% | 1.2% |
| Longest step: another viewer answers | 0.2% | 20.0% |
| Longest step: first packet of video | 41.2% | 44.8% |
| Longest step: first generation verified | 0.9% | 14.1% |
| Longest step: first picture | 38.5% | 19.7% |
| Longest step: steady picture | 19.2% | 0.3% |
| Paused or cut off meanwhile | 9.3% | 0.1% |
| Over 1% of its machine's packets were late | 70.5% | 27.5% |
| In region 0 | 50.1% | 50.1% |
| Asked from 240 to 250 s | 41.4% | 1.0% |
| Uplink under 505 kbit/s | 66.8% | 50.0% |

| Tenth | Computing | Kernel | Stolen | Late packets | Frames missed after the first picture | Never had a picture | Join p99, s |
|---|---|---|---|---|---|---|---|
| 1 to 7 | 27 to 29% | 14 to 16% | 3 to 15% | 0.3 to 2% | Under 0.005% | 0.4 to 0.5% | 13 to 14 |
| 8 | 29% | 15% | 19% | 5% | 0.05% | 0.5% | 14 |
| 9 | 30% | 16% | 26% | 13% | 1.2% | 0.5% | 18 |
| 10 | 27% | 14% | 39% | 37% | 12% | 2.4% | 61 |

- **Most of the loss was again on the slowest tenth.** `served` was 0.9993 or more in each second that was sampled until 84 s, with 188,000 watching. It was about 0.965 at the peak, and 0.995 at 228 s.
- **Choosing machines did little.** What a host steals changes within minutes. The standby's was the fastest of the servers', and from 190 s had half of its time stolen.
- **That showed a fault of the product** (known issue 5501). The standby, by then the only origin, was using 1.2 of its 4 cores. Its output fell from 113 to 66 Mbit/s of a cap of 125, while its children went from 1,300 to 3,000.
  Every swarm's median delay rose from 4.4 to 5.6 s, and of those who asked after 240 s, 39% had no packet of video within 6 s. My guess is that it takes its own late turns for a queue on its uplink. That was not traced.
- **250 kbit/s is not half the work.** A viewer took 0.22 processor seconds for its visit, against 0.30 at 500. Most of its packets are about the stream, and not of it. `wire_cost` and the delay were much worse too, and that was not traced.

**The simulator gave 0.018 more** on the same file, faults and build. Its processors are free. Of the real run's 0.0183 unserved, 0.0152 was in mid-stream, and the table above puts nearly all of that on the slowest fifth of the machines.
Another 0.0025 was before the first picture, on those machines and after the standby had slowed. It has the worse `wire_cost` and delay of 250 kbit/s too, but no rise in delay at the end. The other runs were not simulated.

## What stands in the way

- **Machines.** 2,048 cores is the most that could be had, and the lab deals viewers evenly, so the slowest tenth decides the figure. At 45% load, a core that has 40% stolen falls behind.
  The lab must either cost about half as much again, or deal each newcomer to a machine that has time for it. Dealing by a measurement beforehand will not do, as run 4 showed.
  With the orchestrator, a busy core carries about 380 viewers at 500 kbit/s and 510 at 250, by run 3's and run 4's `cpu_s`. The goal at 250 is 900. No function has over 5% of the profile.
- **Joins.** On machines that keep up, the rush ends within 1.1 times its limit, but a typical join is over five times its own. In run 2 it took 0.18 s to hear a server, 0.4 to hear a parent, 0.5 to the first video, 0.3 to a whole generation and 0.3 to the picture.
  All of that is waiting for round trips, one after another, and no processor is busy with it. Only fewer of them would help: a first request in the handshake, and parents who send a keyframe unasked.
- **The servers are not the limit.** In run 3 the origin took 64 processor seconds in its 130, and a tracker at most 94 in 260.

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
