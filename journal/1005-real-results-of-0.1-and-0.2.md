# 1005. Real results of releases 0.1 and 0.2

The raw reports are in `docs/results` at `b1cd8a3c`.

These figures are of older code, and are kept for comparison. [This release's](5351-results-up-to-0.6.md#results-with-real-programs) are apart.
Everything here had real processes, sockets, cryptography and clocks. Each section says whose links it ran on, and at which commit.

## After the last mends

The runs of the later sections showed faults, which [journal 165](165-asking-the-tabs.md) traces and mends. These are the runs since, on one machine that was busy with other work. The reports are in `0.2/later/`.

[Sixteen browsers](1005-real-results-of-0.1-and-0.2.md#sixteen-browsers), at `b4fe75c`. The rival was not run again.

| | No edge | With an edge |
|---|---|---|
| Generations played | 100%, 100% | 100%, 100%, 100%, 100% |
| Share of time stalled, % | 0.2, 0.6 | 1.1, 0.9, 0.7, 1.0 |
| First picture, median, s | 2.75, 3.15 | 1.24, 1.37, 1.38, 1.67 |
| First picture, worst, s | 8.4, 12.2 | 4.3, 4.3, 6.2, 10.2 |
| Picture's age, worst, s | 3.7, 4.9 | 4.6, 4.6, 4.9, 4.4 |
| Server's bytes, MB | 56, 56 | 71, 69, 72, 70 |

The swarm with an edge no longer collapses. It still loses to the rival's first picture of 1.05 s, and sends 23% of its bytes where we wanted under 20.

`rig-thin`, once, at `a07b0ab`: 26 browsers and ten apps behind the kernel's NATs, with the loss, distances and faults of the next section. Six of the tabs have 400 to 540 kbit/s of uplink.
`served` was **0.959**, against a forecast of 0.980, and the median first picture 4.6 s. Only 0.001 was lost mid-stream, where one thin tab lost 3% of its frames. The rest is the wait to start.

## 150 browsers, before RTP

[The rig](../docs/contributor/rig.md): each viewer is a Chromium behind the **kernel's** NAT and token buckets, with **emulated** delay and loss: 5%, and round trips
of up to 220 ms. 30% fail each minute. The origin has 25 Mbit/s and no edge. `served` is read off the screens, and the first picture includes the page's download,
which the forecast does not. Each row was run once. The reports are in `0.2/rig/`.

The goal is a `served` of 0.99 and a median first picture of 2.5 s. **The first is met only with measured uplinks, and the second never.** Each cell is **real** / forecast.

| Scenario | Uplinks | Code | `served` | Lost before first play | Lost mid-stream | Median first picture, s |
|---|---|---|---|---|---|---|
| `rig-measured` | As M-Lab measures them | Before | **0.992** / 0.9995 | **0.005** / 0.0005 | **0.001** / 0 | **3.0** / 1.7 |
| `rig-tabs` | The final's scarce ones | Before | **0.925** / 0.981 | **0.043** / 0.019 | **0.029** / 0 | **5.2** / 3.4 |
| | | After | **0.930** / 0.989 | **0.055** / 0.011 | **0.013** / 0 | **5.1** / 2.6 |

With a fifth of them behind symmetric NATs, `served` for each group:

| Scenario | Code | 105 cones | 18 symmetric with IPv6 | 12 symmetric without |
|---|---|---|---|---|
| `rig-measured-symmetric` | After | **0.991** / 0.999 | **0.979** / 0.998 | **0.10** / 0.10 |
| `rig-symmetric` | Before | **0.838** / 0.987 | **0.039** / 0.978 | **0.11** / 0.11 |
| | After | **0.904** / 0.982 | **0.822** / 0.973 | **0.11** / 0.11 |

*Before* is `70efe28`. *After* is `28733c3` with the mends of [journal 106](106-real-crowds.md), which explains the gaps. Both are older than
the changes of [journal 107](107-a-small-origin.md) to seeding and admission. In `rig-measured-symmetric` the machines were up to 3.3 s late at the start.

- **Tabs with under about 600 kbit/s of uplink do not get their 99%.** They are nearly all of what is lost mid-stream, and the simulator does not show it.
- **A tab that woke from a freeze showed an old picture,** in 15 to 23 of 32 wakes before and 1 or 2 after, where the rig's own reading is the likely cause.

**Later code, with 60 browsers on 11 machines** (`rig-tabs` with 8 regulars and 52 more, once, at `62deda4`; report), did worse: `served` **0.837** / 0.951, of which
**0.144** / 0.048 was lost before the first play, and a median first picture of **6.3** / 3.5 s. The longest waits were those of far tabs, which
[asked too little of each parent](165-asking-the-tabs.md#loss-that-a-far-tab-makes-for-itself). That is mended, but this run has not been repeated. Four tabs with 450 to 500 kbit/s left by their cross traffic still lost 16 to 36% mid-stream. No picture was late or out of order, and the origin peaked at 0.948 of its cap.

## A storm on 28 machines, over the network's own delay and loss

`rig-storm`, once, at `70efe28`: 3,200 native viewers and 50 browsers at 250 kbit/s, behind the kernel's NATs and token buckets, with a standby and an nginx edge.
All but 150 came within 80 s, and 30% failed each minute. The five machines of Asia were cut off for 15 s, the origin's lost power, and so did four
more, with 16% of the viewers.

| | Real | Forecast |
|---|---|---|
| `served` | **0.984** | 0.990 |
| Lost before first play / after a return / mid-stream | **0.002 / 0.004 / 0.010** | 0.000 / 0.000 / 0.010 |
| `join_s` p50 / p99 | **1.4 / 4.5** | 1.5 / 3.7 |
| `delay_s` p50 / max | **2.3 / 7.3** | 2.3 / 7.3 |
| `origin_peak` | **0.949** | 0.947 |
| The browsers' `served` | **0.962** | 0.979 |

What was lost mid-stream is the second between the origin's loss and the standby's first keyframe. The cut began and healed 1.7 s after the plan's times, and is
judged by the plan. No native viewer played a frame late or out of order; four tabs showed an old picture on waking, as above. nginx refused 233 of 8,084 requests.

## Sixteen browsers

`make compare`: sixteen Chromiums, each behind a router of its own, on **emulated** links with uplinks of 0.5–20 Mbit/s, round trips of 20–100 ms and 5% loss.
Tabs keep closing and opening. Each frame shows its own number, which is read off the screen. The rival is p2p-media-loader 2.3.1 on hls.js 1.7, with
1 s segments and no cap on its origin; ours has 8 Mbit/s, and the edge is an nginx on the same host with a budget of 30. They took turns three times on an idle
machine, for 75 s each. 0.2 is `1e8f6f3`, and 0.1 is `7020bd0` (raw figures; those of 0.1's release agree).

The goals were, with an edge, a median first picture no later than the rival's for under a fifth of its server's bytes, and a tab that takes no more
processor time than the rival's. **Neither is met.**

| | p2p-media-loader | 0.1 | 0.2 | 0.2 with an edge |
|---|---|---|---|---|
| Server's bytes, origin and edge, MB | 302, 305, 306 | 53, 53, 53 | 55, 55, 54 | 69, 81, 85 |
| Its busiest second, Mbit | 51, 50, 52 | 7.5, 7.6, 7.5 | 7.6, 7.6, 7.5 | 21, 22, 20 |
| First picture, median, s | 1.05, 1.02, 1.06 | 2.71, 2.18, 2.49 | 2.57, 3.53, 3.44 | 0.96, 3.32, 1.90 |
| First picture, worst, s | 1.7, 2.0, 1.8 | 7.1, 5.5, 7.3 | 9.4, 12.8, 13.0 | 4.6, 34.9, 12.2 |
| Picture's age, median, s | 7.4, 7.4, 7.2 | 2.8, 2.8, 2.8 | 2.8, 2.8, 2.7 | 3.3, 4.2, 4.8 |
| Picture's age, worst, s | 9.0, 13.7, 10.3 | 3.3, 3.6, 3.8 | 3.6, 4.2, 42.1 | 4.5, 15.4, 12.0 |
| Generations played | – | 100%, 100%, 100% | 100%, 100%, 100% | 100%, 85%, 74% |
| Stalls of over 0.5 s | 1, 4, 7 | 1, 1, 3 | 8, 4, 2 | 8, 106, 209 |
| Share of time stalled, % | 0.2, 0.7, 0.7 | 0.05, 0.06, 0.3 | 0.7, 0.3, 3.9 | 0.6, 23, 36 |
| Cores for each viewer, decoding included | 0.43, 0.39, 0.42 | 0.70, 0.59, 0.62 | 0.61, 0.62, 0.63 | 0.63, 0.68, 0.72 |
| Cores at the server | 0.05, 0.05, 0.05 | 0.08, 0.06, 0.07 | 0.10, 0.10, 0.11 | 0.10, 0.14, 0.15 |

- **Without an edge** we send 18% of the rival's bytes, at under two fifths of its delay. We lose on joining, and on the processor by half as much again.
- **0.2 joins more slowly here than 0.1,** and stalls more. In its third run one tab's picture froze for about 40 s, which is the worst age above.
- **With an edge, this swarm sometimes collapsed.** The first run beat the rival's first picture, for 23% of its bytes. The other two were far worse than having no edge.

So we ran the edge six times more, with the rig also noting its own load and each tab's counters (raw figures):

| Run | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|
| Generations played | **97.6%** | 99.8% | 100% | 100% | 100% | **65%** |
| Share of time stalled | **9.8%** | **4.6%** | 1.2% | 0.7% | 1.2% | **48%** |
| First picture, median, s | 1.90 | 1.78 | 1.36 | 1.55 | 1.38 | 4.11 |
| Server's bytes, MB | 89 | 71 | 68 | 68 | 68 | 89 |

**Four runs of the nine played under the 99% of generations that we promise, which has [since been mended](1005-real-results-of-0.1-and-0.2.md#after-the-last-mends).** In the worst, three of 25 tabs never
showed a picture. Tabs skipped whatever their uplink, yet none fetched more than about 4 MB from the edge. The program that emulates the links never took more than 75% of
its core over five seconds in those six runs, so it does not look like the limit, though it was busier in the bad ones. The machine was
virtual, and its cores sometimes waited for the host's: for up to 8% of their time in 0.1's first round and 2% in any other, but only 0.3% in the worst run.

## Native viewers on many machines

These ran the lab's viewers on virtual machines, over links **emulated by the simulator's own code**. So they check the drivers, cryptography
and timing, and not our model of the network. Each was run once, **at `0ddc1b7`, in release 0.1**, with 5% loss and 30% of viewers failing each minute.
[The guide](../docs/contributor/many-machines.md) shows how, and the reports are in `0.1/machines/`.

| Scenario | How | Viewers | `served` | `on_time` | `join_s` p50 / p99 | `wire_cost` | Violations |
|---|---|---|---|---|---|---|---|
| `machines-bitrate` | **real** | 2,200 at 2 Mbit/s | 0.9972 | 0.9975 | 1.48 / 8.62 | 1.221 | 0 |
| | simulated | | 0.9982 | 0.9983 | 1.45 / 8.67 | 1.217 | 0 |
| `machines-fifty-six-storm` | **real** | 22,660 at 250 kbit/s | 1.0000 | 1.0000 | 1.74 / 4.08 | 1.348 | 0 |
| | simulated | | 1.0000 | 1.0000 | 1.71 / 4.01 | 1.350 | 0 |
| `machines-fifty-six-dense` | **real** | 41,200 at 250 kbit/s | 0.9994 | 1.0000 | 1.89 / 6.77 | 1.350 | 0 |
| | simulated | | 0.9995 | 1.0000 | 1.79 / 6.38 | 1.352 | 0 |
| `machines-storm` | **real** | 103,000 at 250 kbit/s | 0.9977 | 1.0000 | 1.97 / 9.06 | 1.356 | 0 |
| | simulated | | 0.9993 | 1.0000 | 1.86 / 6.99 | 1.355 | 0 |

- **`machines-bitrate`** had 56 machines. Six lost power, froze or were cut off during the storm, and then the origin's suffered all three.
  1.8% of packets were over 10 ms late.
- **`machines-storm`** had 215, and was not a clean run: every machine started late, 77 were overloaded, and 107 were unsure of the time.
- **The storms are at an eighth of the bitrate,** so they test the rate of joining, with about a fifth more usable upload than the final has ([journal 31](31-scaling-down.md)).

On one machine, `swarmcast-lab run scenarios/club.toml` has 300 processes. At `e73bc4d`, each cell is **real** / simulated:

| Seed | `served` | `on_time` | Join p99, s | Ready p50, s | Wasted | Wire cost |
|---|---|---|---|---|---|---|
| 1 | **0.9995** / 0.9994 | **1.0000** / 1.0000 | **5.10** / 5.75 | **0.79** / 0.82 | **2.7%** / 2.7% | **1.217** / 1.217 |
| 2 | **0.9989** / 0.9991 | **1.0000** / 1.0000 | **7.80** / 7.62 | **0.86** / 0.89 | **3.2%** / 3.1% | **1.221** / 1.222 |
| 3 | **1.0000** / 1.0000 | **1.0000** / 1.0000 | **3.12** / 2.87 | **0.86** / 0.84 | **2.8%** / 2.6% | **1.217** / 1.217 |

## Cost

Real programs on AMD EPYC virtual machines, over loopback or kernel-shaped links. `make bench` runs them all.

| | Measured | At |
|---|---|---|
| A native viewer that receives and sends 2 Mbit/s | 1.14, 1.07 and 1.20% of a core, and 19 MB. By turns on the same idle machine, 0.1 took 1.92, 1.89 and 1.61%, and 15 MB | `1e8f6f3` and `7020bd0`; raw figures, [journal 123](123-fewer-wake-ups.md) |
| An origin with a cap of 1 Gbit/s | 94% of the cap, on 0.74 to 0.94 cores | `79c4137`, in 0.1; [journal 32](32-cost.md) |
| A tracker, for native viewers | 10,435 joins a second on a core, in one run on a busy machine. 0.1 did 23,000 to 27,000 | [journal 93](93-one-load-shedder.md) |
| Its memory, with a million viewers | 186 MB | `fb3a673`, in 0.1 |
| A tracker, for tabs | 5,000 joins a second on 8 cores, with 1 to 8% left unanswered | [journal 99](99-browser-joins.md) |
