# 6500. Dealing viewers to the machines that have time

## The problem

[Each run of 400,000](6000-the-final-on-0-7-0.md) lost nearly all its video on the tenth of the machines whose hosts stole most, while the others stood half idle. Every machine got as many viewers.

## The questions

One machine has one speed, so these need several.

1. If one machine of six is slowed, does dealing by load keep its viewers served?
2. With that, do the shipped servers and the swarm serve 0.99 of 400,000?
3. Do they at 500 kbit/s, which the lab could not play before?
4. Was the answer to the second only luck with the hosts? Repeat it on the last code, and on another seed.

**At 250 kbit/s both runs met the goals, with `served` of 0.9975 and 0.9998. At 500 the one run missed them, with 0.961.** None had a violation.

## The design

Each machine tells the last one how busy it is: the share of its time that was not idle, stolen time too, plus the share of its packets that were late.
Three seconds ahead, that *dealer* fixes every machine's share of one second's newcomers. All fetch those rounds, and so work out the same place for each viewer. It changes where a viewer runs, and nothing of what it meets.

| Option | Judgement |
|---|---|
| Measure the machines first, and leave the slow out | Tried in [run 4](5500-the-final-at-full-size.md). What a host steals changes within minutes. |
| A slow machine lends a newcomer to another, and forwards its packets | Not built. They would still wait for the slow machine. |
| Move running viewers | Not built. A viewer's state cannot be saved. |
| **Deal each second's newcomers by load** | Chosen. A viewers' machine can then no longer be failed, since the simulator could not replay that. `merge` refuses such a run. |

The tunnel's two sockets also held under 0.1 s of a machine's packets. They now ask for 128 MiB. That was not measured apart, and no socket overflowed in the runs below.

## One machine of six is slowed

10,000 apps at 250 kbit/s, once each way and side by side. On one machine, a program of higher priority took 60% of every core, in bursts of about 30 ms.

| | Visits on the slow machine | On the others | Its late packets | All late packets | `served` |
|---|---|---|---|---|---|
| Even shares | 2,067 | 2,059 to 2,083 | 19% | 3.2% | 0.744 |
| Dealt | 83 | 1,036 to 3,237 | 5% | 0.5% | 0.842 |

The deal worked, and also spared a machine whose host happened to steal a quarter. **But both runs failed,** with as many unserved on quick machines as on slow ones. That was [a fault of the product](6501-slow-streams-were-held-too-long.md), which I had been blaming on the machines.

## Run 6: 400,000 at 250 kbit/s

It is `scripts/final.py 400000 --kbps 250 --browsers 24 --by-hand`, on seed 1, with `--deal`. The code is `2b615f21` with that fault mended, built with thin LTO and no profile.
There were 238 virtual machines of eight EPYC cores for viewers, and 18 of four for servers. None was left out or chosen. Links are emulated. The machines of the origin and a tracker really lost power at 130.3 s. It took 290 core-hours.

| Run | Stolen in the rush | `served` | `on_time` | Join p50, p99, s | Delay p50, s | `wire_cost` | Late packets |
|---|---|---|---|---|---|---|---|
| 4 | 14% | 0.9817 | 0.9875 | 2.49, 24.6 | 4.41 | 1.586 | 4.5% |
| 5 | 20% | 0.9685 | 0.9764 | 2.53, 23.8 | 4.46 | 1.607 | 6.7% |
| **6** | 12% | **0.9975** | **0.9981** | 2.07, 4.44 | 3.19 | 1.422 | 0.9% |

**Four things changed, and none has a gain of its own at this size:** the deal, the buffers, the shorter holds, and hosts that stole less. A machine had from 49 to 3,388 visits.
Each origin kept within its cap of 125 Mbit/s. The standby seeds too, so until the origin died the two together sent up to about 210.

The simulator gave 1.0000 for both figures on the same file, faults and build, with a median delay of 2.95 s and a `wire_cost` of 1.414. That is within 0.005, and took 20 core-hours.

### Where the time went

The limit is 90.3 s for the rush and 0.3 s for a join, [as argued before](5500-the-final-at-full-size.md#run-3-where-the-time-went). The last first picture of the rush came at 95.6 s.

| Seconds from kick-off | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- |
| Asked | 45.13 | 81.04 | 89.14 | 90.01 |
| A server answers | 45.37 | 81.27 | 89.37 | 91.88 |
| Another viewer answers | 45.89 | 81.80 | 89.89 | 94.23 |
| First packet of video | 46.48 | 82.39 | 90.45 | 95.09 |
| First generation verified | 46.74 | 82.67 | 90.73 | 95.25 |
| First picture | 47.00 | 82.95 | 91.22 | 95.60 |
| Steady picture | 47.01 | 82.95 | 91.22 | never |

| Seconds from asking | Half | 90% | 99% | 99.9% | Last |
| --- | --- | --- | --- | --- | --- |
| A server answers | 0.22 | 0.36 | 1.14 | 2.17 | 3.46 |
| Another viewer answers | 0.74 | 1.20 | 2.38 | 3.42 | 9.17 |
| First packet of video | 1.36 | 2.02 | 3.10 | 4.32 | 10.28 |
| First generation verified | 1.68 | 2.58 | 3.67 | 5.26 | never |
| First picture | 2.07 | 3.31 | 4.44 | 8.13 | never |
| Steady picture | 2.07 | 3.31 | 4.44 | 8.26 | never |

| Machines, from 40 to 123 s | Computing | Kernel | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- |
| The origin's | 9.8% | 19.6% | 0.4% | 4.0% | 66.2% |
| Other servers' | 4.7% | 14.4% | 0.1% | 9.5% | 71.4% |
| Viewers' | 12.7% | 12.0% | 0.0% | 11.8% | 63.5% |
| The busiest of those | 5.3% | 10.2% | 0.1% | 49.7% | 34.8% |

| Why the last were last | The slowest 1% | All |
| --- | --- | --- |
| Longest step: a server answers | 17.9% | 1.6% |
| Longest step: another viewer answers | 17.4% | 28.2% |
| Longest step: first packet of video | 14.6% | 40.4% |
| Longest step: first generation verified | 5.5% | 7.4% |
| Longest step: first picture | 43.5% | 22.4% |
| Longest step: steady picture | 1.1% | 0.0% |
| Paused or cut off meanwhile | 0.2% | 0.0% |
| Over 1% of its machine's packets were late | 12.1% | 5.8% |
| In region 0 | 45.6% | 50.0% |
| Asked from 40 to 50 s | 56.8% | 8.9% |
| Uplink under 503 kbit/s | 62.4% | 50.0% |

- **The last to join were the first to come.** Over half of the slowest 1% asked in the rush's first ten seconds, when the swarm had to grow over tenfold. Few were on slow machines.
- **Three machines of 238 had 91% of the frames that were missed,** and eight had 99.8%. Their hosts stole after they had been filled, which no deal can mend.
- **The worst ten seconds came just after the loss of power,** with an `on_time` of 0.992. For 15 s, 0.5 to 0.9% of frames were missed, nearly all on those machines.

### The browsers

24 real Chromiums loaded the page from the origin, before and during the rush. They had the apps' links but no NAT, and were spared the viewers' faults. They are not in `served`.
All played to the end, through the takeover, and 21 forwarded video. They stood still for 0.4% of the time. One did so for 8.1 s, which was not traced, and no other for over 0.9 s.
**Their first picture took 1.4 to 12.2 s, with a median of 6.0, and seven took over 8 s.** That includes the page's download, by TCP with 5% loss and round trips of up to 280 ms. It was not traced further.

## Runs 7 and 8: the last core, on seed 2

Both are of `7487df18`, set up as run 6 was, and each took about 300 core-hours. Later commits change nothing in the core. Neither was simulated.

| Run | kbit/s | Stolen in the rush | `served` | `on_time` | Join p50, p99, s | Delay p50, s | `wire_cost` | Late packets |
|---|---|---|---|---|---|---|---|---|
| 3, with even shares | 500 | 21% | 0.8525 | 0.8977 | 2.34, never | 3.46 | 1.542 | 9.2% |
| **7** | 500 | 10% | **0.9613** | **0.9675** | 1.83, 5.22 | 2.54 | 1.356 | 3.0% |
| **8** | 250 | 5% | **0.9998** | **0.9999** | 2.02, 4.26 | 3.10 | 1.409 | 0.3% |

**Run 8 had the quietest hosts of any, so it does not show how much was luck.** No run with the deal has met hosts as busy as run 5's.

| Browsers, of 24 | Had a picture | Median wait, s | Longest | Over 8 s | Stood still | Longest still, s |
|---|---|---|---|---|---|---|
| Run 7 | 24 | 4.8 | 30.1 | 1 | 2.0% | 23.8 |
| Run 8 | 24 | 4.7 | 10.6 | 2 | 0.2% | 1.6 |

Run 7, by tenths of the viewers' machines, ranked by late packets, from 100 to 250 s:

| Tenth | Computing and kernel | Stolen | Idle | Late packets | Frames missed in a visit, after its first picture |
|---|---|---|---|---|---|
| 1 to 6 | 40 to 48% | 3 to 14% | 47 to 51% | 0.1 to 1.4% | 0.003 at most |
| 7 | 39% | 16% | 44% | 3% | 2 |
| 8 | 38% | 19% | 43% | 8% | 121 |
| 9 | 43% | 13% | 44% | 14% | 356 |
| 10 | 39% | 25% | 37% | 22% | 598 |

Run 8's time went as follows.

| Seconds from kick-off | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- |
| Asked | 45.03 | 81.01 | 89.14 | 90.01 |
| A server answers | 45.26 | 81.25 | 89.38 | 91.76 |
| Another viewer answers | 45.78 | 81.77 | 89.91 | 96.05 |
| First packet of video | 46.36 | 82.35 | 90.48 | 96.80 |
| First generation verified | 46.62 | 82.62 | 90.76 | 96.98 |
| First picture | 46.86 | 82.90 | 91.25 | 97.23 |
| Steady picture | 46.86 | 82.91 | 91.25 | never |

| Seconds from asking | Half | 90% | 99% | 99.9% | Last |
| --- | --- | --- | --- | --- | --- |
| A server answers | 0.22 | 0.36 | 0.82 | 2.17 | 2.92 |
| Another viewer answers | 0.73 | 1.15 | 2.25 | 3.24 | 9.82 |
| First packet of video | 1.34 | 1.97 | 2.95 | 3.89 | 11.00 |
| First generation verified | 1.64 | 2.51 | 3.48 | 4.43 | 14.37 |
| First picture | 2.01 | 3.21 | 4.26 | 5.80 | 19.71 |
| Steady picture | 2.01 | 3.21 | 4.26 | 5.80 | never |

| Machines, from 40 to 123 s | Computing | Kernel | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- |
| The origin's | 10.2% | 21.1% | 0.3% | 1.2% | 67.2% |
| Other servers' | 5.4% | 15.9% | 0.1% | 4.6% | 73.9% |
| Viewers' | 14.6% | 13.1% | 0.0% | 4.7% | 67.6% |
| The busiest of those | 6.8% | 12.1% | 0.0% | 32.1% | 48.9% |

| Why the last were last | The slowest 1% | All |
| --- | --- | --- |
| Longest step: a server answers | 24.1% | 1.5% |
| Longest step: another viewer answers | 14.1% | 29.0% |
| Longest step: first packet of video | 17.2% | 40.5% |
| Longest step: first generation verified | 3.7% | 6.8% |
| Longest step: first picture | 40.8% | 22.2% |
| Longest step: steady picture | 0.1% | 0.0% |
| Paused or cut off meanwhile | 0.0% | 0.0% |
| Over 1% of its machine's packets were late | 3.0% | 2.0% |
| In region 0 | 46.3% | 50.0% |
| Asked from 40 to 50 s | 45.7% | 8.9% |
| Uplink under 504 kbit/s | 66.7% | 50.0% |

## What stands in the way

- **At 500 kbit/s, machines with time to spare on average still fail.** The worst three tenths were about 40% idle. My guess is that a host steals in spells, and that [viewers who fall behind together stay behind](5251-overload.md) for as long as one lasts. That was not traced.
  It needs cheaper viewers, steady machines, or viewers who give up their places when the processor is short.
- **A busy core carries 630 to 710 apps at 250 kbit/s,** by the viewing of runs 8 and 6 over the processor time of the lab and the servers. The goal is 900.
- **A join takes seven times its limit,** all of it in round trips that follow one another.
