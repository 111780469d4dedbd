# 5351. Results up to 0.6

The pages of results mixed figures from many builds. The manual now has one figure for each thing. This is what those pages said at `2891cc3b`, and what the page of promises said of an audit before 0.5.

## Results in simulation

Everything on this page is **simulated**. [Real programs and real browsers](#results-with-real-programs) have a page of their own, as do [storms of scripted browsers](#storms-and-relays) and [the loader for hls.js](#beside-an-hls-service).
The simulator runs the shipped protocol packet by packet, with 8 bytes standing in for each payload and checksums for cryptography. Packets are charged their full size.
[Scenarios](../docs/contributor/scenarios.md#the-figures) defines the figures, and shares are rounded down. To repeat one, check out its commit and run:

```sh
cargo build --release
target/release/swarmcast-lab sim scenarios/NAME.toml --seed N --report report.json
```

*Now* is `578ac8a2`, a little before release 0.6.0. It lacks that release's last fixes to tickets, HLS players' leases and a browser's first seconds. `38fea0c7` is a little before 0.5.0, and *0.4* is `b1cd8a3c`.
Runs are on seed 1 unless marked, and none of *Now* had a violation. *Met* counts the scenario's own expectations.

### A league match

A thousand viewers, most of them televisions and phones, watch 8 Mbit/s. In `league` the edge could carry them all, and in `league-tight` about a quarter.
In `league-faults` a tracker, the origin and the best uploaders die. Each cell has its seeds in order, from 1.

| Scenario | Figure | Now | 0.4 | Wanted |
|---|---|---|---|---|
| `league` | `quality` | 0.916, 0.910, 0.908 | 0.790 | 0.93 |
| | …of phones on Wi-Fi | 0.907, 0.947, 0.943 | 0.425 | 0.9 |
| | `offload` | 0.465, 0.460, 0.470 | 0.445 | 0.5 |
| | Shed | 0, 1, 0 | 33 | 0 |
| | `served` | 0.9987, 0.9989, 0.9990 | 0.9994 | 0.999 |
| | `stalled` | 0.00366, 0.00365, 0.00316 | 0.00148 | 0.002 |
| | Join p50, s | 1.00, 1.02, 1.07 | 0.99 | 1 |
| | Join p99, s | 6.57, 4.86, 4.41 | 4.35 | 3 |
| `league-tight` | `quality` | 0.600, 0.576, 0.603 | 0.515, 0.486 | 0.7 |
| | `edge_peak` | 0.67, 0.68, 0.68 | 0.44, 0.38 | At most 1 |
| | Shed | 2, 0, 1 | 24, 16 | 0 |
| | `served` | 0.9991, 0.9988, 0.9983 | 0.9996, 0.9997 | 0.998 |
| | `stalled` | 0.00165, 0.00161, 0.00199 | 0.00116, 0.00084 | 0.002 |
| | Join p50, s | 1.13, 1.16, 1.21 | 1.81, 1.77 | 1.5 |
| | Join p99, s | 5.68, 9.65, 9.69 | 5.18, 5.02 | 4 |
| `league-faults`, just before `43ecd998`, on seeds 3, 11, 12 and 13 | `served` | 0.9884, 0.9886, 0.9889, 0.9911 | 0.9265 | 0.995 |
| | …of mobile phones | 0.985, 0.986, 0.984, 0.984 | 0.533 | 0.99 |
| | `quality` | 0.708, 0.710, 0.702, 0.710 | 0.768 | 0.9 |
| | `offload` | 0.393, 0.379, 0.374, 0.425 | 0.370 | 0.4 |
| | Shed | 0, 2, 1, 1 | 73 | 0 |
| | Join p99, s | 9.37, 7.93, 7.58, 8.14 | never | 5 |

**None of the three meets all its expectations, and `league` misses some that 0.4 met.** Those are `stalled`, and on some seeds `served` and the median join.
See [journal 1640](1640-what-got-worse-since-0.4.md).

**`league` assumes an app on every phone, and on Apple TV.** [`studies/league-shipped`](../scenarios/studies/league-shipped.toml) has only the clients that we ship. iPhones and televisions' web apps use the page on data channels, and Apple TVs use HTTP.
It takes a quarter of televisions' apps and half of phones to be Apple's, which is a guess. It counts on the Android library, which [no device has run](../docs/viewer/devices.md).

| `league-shipped`, seed 1 only, a little after 0.6.0 | `offload` | At the peak | `quality` | `served` | `stalled` | Shed |
|---|---|---|---|---|---|---|
| | **0.337** | 0.402 | 0.912 | 0.9987 | 0.00304 | 0 |

### The final

The final has 400,000 viewers who join a 1 Gbit/s origin in 90 s: browsers behind NAT in `final-tabs`, and apps with no NAT in `final`. `tabs` and `rehearsal` are a fortieth of each.
`extra/final-tabs-tenth` has 40,000 browsers, and ends 20 s after the rush. It alone [charges the servers for their work](../docs/contributor/simulator.md#servers-that-cost-something): its origin has one core and 100 Mbit/s. That core was 98% busy at the peak. 0.4 cannot simulate this.

| Scenario | Code | `served` | `on_time` | `stalled` | Join p50 / p99, s | Delay p50, s | Met |
|---|---|---|---|---|---|---|---|
| `final-tabs-tenth` | Now | 0.9990 | 0.9999 | 0.0029 | 2.46 / 6.66 | 1.86 | 7 of 7 |
| `tabs` | Now | 0.9995 | 0.9999 | 0.0013 | 2.07 / 6.83 | 2.38 | 7 of 7 |
| | 0.4, as recorded at `ac709063` | 0.9996 | 0.9999 | | 2.08 / 6.67 | 3.71 | 7 of 7 |
| `rehearsal` | Now | 0.9999 | 1.0000 | 0.0016 | 1.02 / 2.51 | 1.44 | 13 of 13 |
| | 0.4, likewise | 1.0000 | 1.0000 | | 1.02 / 2.55 | 1.44 | 13 of 13 |
| | The first version, as recorded at `de98dbf` | 0.2380 | 0.8188 | 0.7872 | 62.0 / never | 7.56 | |
| `final-tabs` | **Older code:** `2d52b824` | 0.9979 | 0.9999 | | 1.97 / 7.51 | 2.93 | 7 of 7 |
| `final` | **Older code:** `1e8f6f3` | 0.9999 | 0.9999 | | 0.97 / 2.46 | 1.36 | |

The two at full size have not been run again, since `final-tabs` takes 113,000 seconds of processor time and 56 GB. In that run one join in a thousand took over 85 s.

### Other scenarios

| Scenario | Code | `served` | `on_time` | `stalled` | Join p50 / p99, s | Delay p50, s | Met |
|---|---|---|---|---|---|---|---|
| `restart-tabs` | Now | 0.9986 | 0.9999 | 0.0250 | 2.10 / 7.04 | 2.51 | 3 of 3 |
| | 0.4, as recorded on one seed | 0.626 | 0.733 | | 2.2 / never | | |
| `failover` | Now | 0.9966 | 0.9976 | 0.0040 | 1.78 / 4.11 | 1.42 | 4 of 4 |
| `club` | Now | 0.9994 | 1.0000 | 0.0030 | 1.06 / 6.63 | 1.48 | 5 of 5 |
| `mobile` | Now | 0.9990 | 1.0000 | 0.0005 | 1.63 / 3.26 | 1.78 | 6 of 6 |
| `liars` | Now | 0.9999 | 1.0000 | 0.0021 | 1.20 / 4.07 | 1.66 | 5 of 5 |
| `lines` | Now | 0.9083 | 0.9971 | 0.0133 | 1.25 / never | 2.08 | 8 of 8 |
| `short` | Now | 0.9631 | 0.9967 | 0.0315 | 2.58 / 57.8 | 3.24 | 3 of 6 |
| | 0.4 | 0.9616 | 0.9922 | 0.0438 | 2.49 / 62.7 | 3.11 | 2 of 6 |
| A tenth of `world-ladder` | **Older code:** `38fea0c7` | 0.9956 | 0.9982 | 0.0041 | 1.35 / 11.5 | 2.59 | 5 of 12 |
| | 0.4 | 0.9923 | 0.9981 | 0.0038 | 1.39 / 29.1 | 3.19 | 4 of 12 |

That tenth has a tenth of the viewers and of the edge's budget. In `lines`, some viewers' downlinks cannot carry the stream.
`takeover-tabs` served 0.853 in 0.4, and [0.9964 on older code](1110-tying-the-standbys-clock.md) that had its fix.

**Not run on this code:** `takeover-tabs`, `blackout`, `browsers`, `carriers`, `homes`, `hostile`, `ordinary-day`, `overload`, `world`, `world-edge`, and `world-ladder` at full size.
All but the first have [figures from 0.3](1006-simulated-results-of-0.3-and-0.4.md).

### Drawn broadcasts

These are all **of older code.**

| Set | Result | Commit |
|---|---|---|
| [Everyday broadcasts](../docs/contributor/simulator.md#everyday-broadcasts), about 100 of each family | All held in `swarm`, `campus`, `holes`, `edge` and `idle`. 96 to 99% held in `origin`, `budget`, `slump` and `ladder`, where one played 95.9% | `d37c715d` |
| More cap, budget or upload should never serve fewer | Of 41 broadcasts, one did, by 0.16 | Release 0.3 |
| Twelve browsers on a small origin, 100 seeds each | Mean `served` is 0.77 in `few`, 0.85 in `few-holes`, 0.53 in `few-swinging` and 0.31 with no RTP. 0, 2, 1 and 6 runs played under 99%, the worst 79% | `0a2fbec7` |
| The soak from 2,000,000: random faults | Of 5,000, none had a violation. Eight missed promise 3, the worst at 94.5%. The code was tuned on these seeds | `e2d6c728` |
| The soak from 15,000,000: with and without a weak crowd | In 3 of 250, the crowd took earlier viewers under 99%, the worst to 93.2%. Each breaks promise 4 | `1f34c61d` |

### What these figures leave out

- **Delay is timed to the hand-over to the player,** [which adds its own](../docs/viewer/README.md#delay-on-the-screen).
- **`served` forgives any freeze that ends within 8 s.** `stalled`, in every report, is the share of time frozen. A swarm that is short
  of upload can serve 99% while frozen for over 10%.
- **`final` has no NAT and no browsers,** and its origin is so large that our first, untuned version passed it. The smaller scenarios say more.
- **Tabs are [a model](../docs/contributor/browsers.md#the-labs-model),** which leaves out the page's download and the decoder, and so flatters joining.
- **Processors are infinitely fast,** but for those of servers with `origin.cores`, and [the simulator assumes more](../docs/contributor/simulator.md#what-it-assumes).

## Beside an HLS service

The runs with browsers are **on code from before release 0.3,** when the loader was JavaScript. They have not been run again.

### ExoPlayer through the proxy

`make compare-proxy` has 16 real ExoPlayers, under Robolectric and with nothing decoded, watch 2 Mbit/s in segments of 4 s for 180 s. Each line loses 5%, and 30% a minute leave and are replaced.
**The goal is to save 70% of the CDN's bytes, with no more stalls. It was missed.** Each row is one run, on four cores of a machine of 32 whose load was 100 to 160.

| | The origin's cap | Sent by the CDN, MB | Saved | Sent by the origin, MB | Stalls |
|---|---|---|---|---|---|
| Alone, twice | | 838, 838 | | | 0, 0 |
| Through the proxy | 8 Mbit/s | 473 | **44%** | 160 | 0 |
| Through the proxy | 4 Mbit/s | 774 | **8%** | 66 | 0 |
| The same, before a fix to when it leaves the swarm | 4 Mbit/s | 817 | 3% | 78 | 1, of 0.9 s |

Once the swarm fed a viewer steadily, nearly all its video came from there. But many were queued, or waited up to a minute for parents. [The journal](4852-one-loader-for-pages-and-apps.md) has what is known of why.
In a run of 140 s in which the origin was killed half-way and all UDP was lost, no player stalled.

**Shaka Player has not been measured.** `make compare-shaka` would do it, and has not been run.

### 150 browsers on 26 machines

[The rig](../docs/contributor/rig.md#beside-an-hls-service) ran stock hls.js with [our loader](../docs/broadcaster/hls.md) in 150 Chromiums for 360 s, at `f4dbc0c9`. They had scarce uplinks, 5% loss and round trips of up to 220 ms,
and all came in the first 75 s. The stream is 2 Mbit/s in segments of 4 s, and the origin's cap is 8 Mbit/s. Each column was run once, and the reports are in [`rig/`](../docs/results/rig).

The goal is that servers send at most 15% of the bytes. **Both runs meet it, narrowly.**

| | `rig-hls` | `rig-hls-churn` |
|---|---|---|
| Each minute | 10% crash, 10% freeze and 10% are cut off | 30% go and are replaced |
| Video that the players were given, MB | 11,541 | 11,986 |
| Sent by the CDN and the site, MB | 1,354 | 1,428 |
| Sent by the origin, MB | 264 | 273 |
| **The servers' share** | **14.0%** | **14.2%** |
| The same, after the first 100 s | 9.2% | 9.3% |
| First picture, median / 99%, s | 1.13 / 5.6 | 0.94 / 2.7 |
| Delay, median, s | 15.9 | 15.1 |
| Time stalled | 0.10% | 0.08% |

The servers' bytes are IP bytes, with headers and resent packets, and the players' are not. By that measure hls.js alone, with 18 browsers on the same links, had 112%. It stalled for 0.13% of its time.
It was not run with 150.

Viewers took next to nothing from the CDN except within 30 s of arriving, or of a fault. So the share depends on how long they stay: a shorter run would have missed the goal.
See [journal 224](224-what-the-cdn-still-sends.md).

### Three loaders, with 16 browsers

`make compare-hls` runs hls.js alone, with p2p-media-loader 2.3, and with our loader, by turns.
[Journal 206](206-comparing-loaders.md) says how it is set up.

Each run had 16 real Chromiums watch 2 Mbit/s for 180 s, with 5% loss, while 30% a minute left and were replaced. Each cell has the three runs in order.
They are of commit `22f5927`, with the two workloads side by side on one machine of 32 cores.

#### Segments of 4 s

| | hls.js alone | p2p-media-loader | Our loader |
|---|---|---|---|
| Sent by all servers, MB | 835, 835, 834 | 736, 727, 730 | 297, 229, 220 |
| As a share of hls.js alone | | 88%, 87%, 88% | **36%, 27%, 26%** |
| First picture, median, s | 1.02, 0.87, 1.27 | 1.07, 1.11, 1.22 | 1.17, 1.03, 1.07 |
| Delay, median, s | 14.9, 14.7, 14.9 | 17.2, 17.3, 17.1 | 15.9, 15.2, 14.7 |
| Stalls of over 0.5 s | 0, 0, 0 | 0, 0, 1 | 0, 0, 0 |

#### Low-latency parts of 1 s

Our loader's player had `liveSyncDuration: 4`, a second more than the playlist asks for.

| | hls.js alone | p2p-media-loader | Our loader |
|---|---|---|---|
| Sent by all servers, MB | 763, 762, 764 | 328, 327, 442 | 319, 197, 192 |
| As a share of hls.js alone | | See below | **42%, 26%, 25%** |
| First picture, median, s | 1.51, 1.44, 1.38 | 1.46, 1.43, 1.30 | 1.64, 1.56, 1.46 |
| Delay, median, s | 4.8, 4.6, 4.9 | 11.4, 11.4, 11.1 | 6.3, 5.9, 6.1 |
| Time stalled | 0, 0, 0 | 63%, 64%, 48% | 0, 0, 0 |

#### What to make of it

- **The first run missed the goal of a third, on both workloads.** The machine was then short of processor: its load was 69, against 39 and 34 in the others.
- **p2p-media-loader did not work on the low-latency stream.** Its pages stalled for half their time and got 4 MB from peers, so its low total is no saving. [Our packager was to blame](208-a-sliding-playlist.md),
  and this comparison has not been run since that was fixed. On segments only one tuning of it was tried, and a longer delay would let it save more.
- Taking the middle run of each, our first picture was 5% later than that of hls.js alone on segments, and 8% later on parts. Run against run it was between 16% sooner and 18% later,
  so 28 visits cannot settle a difference of this size.
- Of our 26%, the origin sent 8, the web site 1 and the CDN 17. The CDN's part includes the origin's own copy and every newcomer's first segments.
  The origin's share falls with the audience, and the newcomers' with the length of a visit.
- The swarm costs processor time. The machine's load was about twice that with hls.js alone.

## Results with real programs

Everything here had real processes, sockets, cryptography and clocks. Each section says whose links it ran on, and at which commit.
There has been no real audience. [The simulator's figures](../docs/results/README.md) are apart, and so are those of [storms and relays](#storms-and-relays).

### The final for 10,000 apps

The shipped origin, standby and tracker each had a virtual machine, and 20 more of 8 EPYC cores played the viewers. Those are **apps, packed 100 to a process,** on emulated links. No browser watched.
The scenario is `scripts/final.py 10000`, [run on many machines](../docs/contributor/many-machines.md) once, at `fffd484b`. The crowd joins a stream of 500 kbit/s in 90 s, with 5% loss and churn. At the peak the lab cuts the origin and the tracker off, and kills them.

| `served` | `on_time` | Join p50 and p99, s | Median delay, s | `offload` | Violations |
|---|---|---|---|---|---|
| 0.9999 | 1.0000 | 1.6, 5.7 | 2.4 | 0.997 | None |

Four of the viewers' machines were overloaded at times. [The journal](4900-the-shipped-servers-on-many-machines.md) has every run. The brief's 400,000 have not been run.

### Browsers on RTP

These are **real Chromiums** on emulated links with 5% loss, at `a9a36b9c`. It took turns with release 0.4, `b1cd8a3c`, and each cell has the three runs in order.
The virtual machine had 32 EPYC cores and ran nothing else: the crowd had 24 of them, and the other two benchmarks had 8. Its host was short of processor in the first run of `a9a36b9c`.

**A crowd:** `make compare ROUNDS=1 DURATION=60`. Sixteen browsers watch 2 Mbit/s, and some leave and are replaced, which makes 22 visits. Our origin's cap is 8 Mbit/s, and the edge's budget is 30.

| | p2p-media-loader | No edge | With an edge | 0.4, no edge | 0.4, with an edge |
|---|---|---|---|---|---|
| Behind live, median, s | 7.50, 7.46, 7.50 | **1.38, 1.38, 1.39** | **1.97, 1.93, 1.89** | 2.67, 2.61, 2.66 | 3.14, 3.16, 3.15 |
| …90th percentile | 8.07, 7.99, 7.82 | 1.72, 1.58, 1.67 | 2.34, 2.18, 2.22 | 3.44, 3.45, 3.39 | 3.49, 3.39, 3.50 |
| Time in stalls of over 0.5 s, % | 1.28, 1.06, 0.54 | 0, 0, 0.09 | 0.67, 0.49, 0.27 | 0.28, 0.11, 0 | 0, 0.06, 0 |
| …of over 0.15 s | 1.30, 0.46, 0.53 | 0.13, 0.23, 0.41 | 0.77, 0.74, 0.53 | | |
| First picture, median, s | 1.05, 1.02, 1.16 | 1.83, 2.08, 1.86 | 0.89, 0.70, 0.94 | 2.31, 2.39, 2.21 | 1.12, 1.01, 1.18 |
| …90th percentile | 1.53, 1.41, 1.74 | 2.87, 2.66, 2.86 | 2.46, 2.11, 1.86 | 3.83, 3.71, 3.16 | 3.51, 2.02, 2.16 |
| …worst | 2.25, 1.70, 2.00 | 7.10, 3.31, 3.20 | 4.55, 3.20, 2.78 | 9.19, 9.56, 9.11 | 6.38, 3.94, 3.53 |
| Sent by servers, MB | 244, 239, 245 | 42, 42, 42 | 50, 50, 50 | 42, 41, 42 | 52, 52, 55 |
| Cores for each viewer, with decoding | 0.43, 0.44, 0.40 | 0.70, 0.58, 0.55 | 0.70, 0.56, 0.58 | 0.64, 0.63, 0.56 | 0.60, 0.67, 0.61 |

The two kinds of stall are counted separately, so the second can be the smaller.

**A first visit:** `make first-picture LOSS=0.05`. The cache is empty, and every server is 100 ms away. Each run has nine visits.

| | p2p-media-loader | With an edge | 0.4, with an edge |
|---|---|---|---|
| First picture, median, s | 2.41, 2.40, 2.39 | **1.15, 1.20, 1.28** | 2.02, 1.87, 1.91 |
| …worst | 2.56, 2.59, 2.71 | 1.35, 1.87, 2.33 | 2.79, 2.37, 2.59 |
| The longest still in the next 3 s, median | 0.07, 0.07, 0.07 | 0.28, 0.25, 0.21 | 0.16, 0.12, 0.16 |
| …worst | 0.08, 0.08, 0.07 | 0.68, 0.72, 0.72 | 0.50, 0.15, 1.15 |

**Later, at `0328895a`,** the page had gone back to [watching every frame](1660-watching-every-frame-again.md). Two benchmarks were then run in the same way:

| | `0328895a` | 0.4 |
|---|---|---|
| `make receive-cost`: cores above a plain player, to receive 6 Mbit/s | 0.28, 0.30, 0.30 | 0.32, 0.34, 0.33 |
| The crowd with an edge: behind live, median, s | 1.91, 1.96, 1.98 | 3.21, 3.06, 3.04 |
| …time in stalls of over 0.5 s, % | 0.38, 0.84, 0.32 | 0, 0.07, 0 |
| …first picture, median, s | 0.90, 0.77, 0.78 | 1.47, 1.29, 1.22 |
| …cores for each viewer | 0.58, 0.63, 0.61 | 0.63, 0.61, 0.61 |

| Goal | Met? |
|---|---|
| 1.4 s behind live, 2.5 s at the 90th percentile, and at most 0.2% stalled | Yes with no edge. With one, only the 90th percentile, and **it stalls more than 0.4 did** |
| In the crowd with an edge, a first picture in half the rival's time, and its 90th percentile no later | No |
| With no edge, a first picture in 1.3 s, and 4 s at worst | No; the worst in two runs of three |
| A first visit in 0.8 s | No |
| 1.2 times the rival's processor time | No: 1.30 to 1.65 |
| Receiving costs 0.7 of what it did in 0.4 | No: 0.87 to 0.90 |

[Journal 1641](1641-what-real-browsers-still-miss.md) says why each miss stays. Two more figures are **of code before 0.3,** on a busy machine:

- **With 150 kbit/s of uplink** and 5% loss, a browser played at least 99% of 200 generations of a 2 Mbit/s stream, in five runs of five (`web/test/rtp.test.js`).
- **On the kernel's queues,** a browser that forwards left a TCP upload 0.62 to 0.88 of its rate, in 28 trials (`make browser-lines`). When its line slowed, it kept the queue under 35 ms in eleven trials of twelve,
  and at 173 ms in one. Beside BBR in a deep queue it skipped over 1% of its own video in two trials of seven ([journal 190](190-a-browser-on-a-shared-line.md)).

### 10,000 native viewers and 225 browsers on 77 machines

[The rig](../docs/contributor/rig.md) played `rig-storm-shared` once, **on older code** (`4c583c38`), for 150 s at 250 kbit/s. Every viewer is behind the **kernel's** token buckets, and most behind its NAT; 2,575 of them share 104 addresses.
The network between the virtual machines **emulated** 5% loss and round trips of up to 200 ms. The origin has 25 Mbit/s, a standby and an nginx edge. All but 400 viewers came within 80 s, and 30% failed each minute.
The 15 machines of Asia were cut off for 15 s. Then the origin's machine lost power, and so did twelve more, with 16% of the viewers. [The report](../docs/results/rig/storm-shared.json) has every group.

The goal is a `served` of 0.98. **It was missed,** mostly through a fault that has since been fixed. The fix has been simulated at this size, and run for real only with 700 viewers.

| | Real | Forecast | Forecast with the fix |
|---|---|---|---|
| `served` | **0.975** | 0.981 | 0.990 |
| …of 5,800 native viewers behind a NAT of their own | **0.983** | 0.990 | 0.990 |
| …of 1,700 with 20 at an address and 200 in a /24 | **0.950** | 0.954 | 0.989 |
| …of 800 with 50 at a symmetric NAT, and IPv6 | **0.947** | 0.951 | 0.989 |
| …of 150 browsers behind a NAT of their own | **0.966** | 0.986 | 0.989 |
| …of 75 browsers with 25 at an address | **0.963** | 0.985 | 0.989 |
| Lost before the first play / after a return / mid-stream | **0.004 / 0.003 / 0.018** | 0.003 / 0.000 / 0.016 | |
| Wait to join, median / 99%, s | **1.5 / 13.4** | 1.6 / 12.2 | 1.6 / 4.3 |
| …of those 150 browsers | **3.6 / 10.4** | 2.6 / 7.1 | 2.1 / 5.6 |
| Delay, median, s | **2.5** | 2.6 | 2.6 |
| The origin's busiest second, as a share of its cap | **0.951** | 0.958 | |
| Frames out of order, or late at a native viewer | **0** | 0 | 0 |
| Wakes of a browser at which a picture over 8 s old was read | **1 of 112** | 0 | 0 |

- **Losing the origin cost nearly everyone 1.4 s of video,** up to the standby's first keyframe. That is about 0.01 of `served`.
- **A third of the native viewers in crowded /24s lost more than 3 s, and up to 25 s,** because the standby [was slow to tell them the time](239-a-storm-with-shared-addresses.md#a-crowded-prefix-waits-for-the-time). That broke the third promise.
- **One browser was read showing a picture 10 s old,** 13 ms after it woke. It was [the frame on which it had frozen](239-a-storm-with-shared-addresses.md#one-wake-in-112), and we cannot tell whether it was painted again before the page covered it.
- **Real browsers start a second later than forecast,** and lose more.
- The plan had 90 viewers come back on machines that had lost power, and they count as unserved. Without their returns, `served` is 0.979.
- nginx refused 3,035 of 15,619 requests as too many. No machine used more than 85% of its processor over ten seconds, and the faults came within half a second of the plan's times.

**A takeover with the fix.** `rig-takeover` has 700 native viewers on five machines, 300 of them in two /24s. These are the seconds from the origin's loss until video was played again, in two runs:

| | Median | Worst |
|---|---|---|
| In a crowded /24 | 3.4, 3.4 | 5.5, 5.3 |
| Others | 3.3, 3.3 | 3.9, 4.0 |

### 150 browsers on 26 machines

[The rig](../docs/contributor/rig.md) played `rig-tabs` for 180 s, **on older code:** each viewer is a Chromium behind the **kernel's** NAT and token buckets, with **emulated** delay and loss. Uplinks are scarce, loss is 5%, round trips are up to 220 ms,
and 30% fail each minute. The origin has 25 Mbit/s and no edge. Everything is read off the screens, and counted from asking for the page. The reports are in [`rig/`](../docs/results/rig).

The goals are a `served` of 0.98 that is within 0.01 of the forecast, and a median first picture of 2.5 s. **Both are met.**

| | `c62accb4` | Its forecast |
|---|---|---|
| `served` | **0.9990, 0.9988,** (0.994) | 0.9994 |
| Lost before the first play | 0.0010, 0.0012, (0.006) | 0.0006 |
| Lost later | 0, 0, (0) | 0 |
| First picture, median, s | **2.24, 2.30,** (2.27) | 1.87 |
| First picture, 99%, s | 6.7, 7.2, (7.5) | 4.7 |
| Delay, median, s | 2.8, 2.9 | 2.6 |
| Wakes that showed a picture over 8 s old | **2, 2,** (0) | 0 |

- **The third run of `c62accb4`, in brackets, was cut short at 71 s,** when we had to give the machines up. All 150 had come by then. Its `served` is of that time alone, so the same waits weigh more.
- **Every full run broke the second promise for a moment,** when a browser woke from a freeze of under 6 s. [The cause](223-real-browsers-on-rtp.md#the-clock-runs-ahead-of-the-picture) has been fixed, and did not recur in the storm above.
- The forecast for `c62accb4` [includes the page's download](189-a-forecast-with-the-page.md). Its first picture is a steady one.
- No machine used more than 75% of its processor over ten seconds, and the origin stayed under 0.95 of its cap.

### A long broadcast

One origin, **on older code** (`4c583c38`), took 2 Mbit/s from ffmpeg over RTMP, with `--cap 8Mbit --retain 500MB`. Four native viewers and one Chromium stayed, and others came and went about twice a minute, half of them killed.
All were on one busy machine, with no delay or loss. Each cell is the highest in its quarter of an hour.

| Minutes | Data folder, MB | Origin, resident MB | Its open files | Largest viewer, resident MB | Chromium, anonymous MB |
|---|---|---|---|---|---|
| 0 to 15 | 218 | 63.2 | 25 | 24.6 | 385 |
| 15 to 30 | 436 | 65.0 | 24 | 24.3 | 395 |
| 30 to 45 | 486 | 68.1 | 24 | 24.2 | 398 |
| 45 to 60 | 486 | 68.8 | 24 | 24.2 | 398 |
| 60 to 75 | 486 | 71.4 | 24 | 23.7 | 398 |
| 75 to 90 | 486 | 73.9 | 24 | 23.6 | 399 |
| 90 to 105 | 486 | 75.5 | 24 | 23.7 | 397 |
| 105 to 120 | 486 | 77.6 | 24 | 23.6 | 397 |

The disk, the open files and the viewers' memory level off, and the four native viewers skipped nothing. The origin's memory was still rising by 8 MB an hour.
That is the dashboard's history, which is kept for three hours.

To see it end, we ran a trial build of `bfcd9d7a` whose clock went twelve times as fast, for eight hours by that clock. It took 0.5 Mbit/s over RTMP, with `--retain 60MB`.
Two native viewers stayed, and skipped nothing. Others came and went twice a minute, half of them killed. There was no browser. Each cell is the highest in its hour.

| Hour | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Origin's heap in use, MB | 38.8 | 22.8 | 31.8 | 32.4 | 32.4 | 32.4 | 32.4 | 32.4 |
| Origin, resident MB | 66.4 | 76.6 | 85.7 | 87.0 | 87.6 | 87.9 | 88.6 | 89.0 |

**The memory in use levels off after three hours.** The first hour's peak is a copy of the input's first 32 MiB, which is then freed.
Resident memory still crept up by 0.5 MB an hour, in free space that the allocator keeps. [Journal 933](933-the-origins-memory.md) says what bounds each part, and how the run was made.

## Storms and relays

[`make storm`](../docs/contributor/storm.md) sends **scripted** browsers to real servers, over real sockets. Whole apps and real Chromiums watch beside them.
Scripted browsers take no video, so an origin's load is understated, and they open no link to the parents that answer them. Each figure is one run of a release build.
These runs had a certificate chain of 2.5 kB. Let's Encrypt's is now about 3.4 kB, as is that of `make storm`, so a handshake costs more bytes than is shown here.

### Two million at 25,000 a second

This ran [once](1523-two-million-again.md), on 69 virtual machines of eight EPYC cores: 31 for trackers, 36 for the crowd, and two for the origins, the edge and 13 watchers. Tunnels joined them, with no added loss or delay. Such machines differ in speed by up to twofold.
All browsers had tickets, and a fifth were on HTTP alone. After 40 s of the 80, a tracker fell silent and another was started. Five seconds later the origin fell silent. The build was `c47afe21`, on the branch `storm-on-69-machines`.

| | Measured | Goal |
|---|---|---|
| `joined` | **0.99997** of 2,000,000 | 0.99 |
| Wait to join, median and 99% | 0.59 and 4.9 s | |
| Watchers' longest still: swarm, HTTP, Chromium | **1.2,** 0.5 and 0.5 s | 3.5 s |
| Leases that ran out before they were renewed | 1,754, among 399,000 holders | |
| A tracker's cores, and most descriptors | 1.4 to 2.8, and 7,743 | |
| The origin's cores | 0.43 | |

### One machine

These are of `1729c83a`, on an idle virtual machine of 32 EPYC cores, mostly two storms at once on cores of their own. The cap is 1 Gbit/s, and arrivals last 24 s unless it says otherwise.
No server broke its cap. The scripts are on the branches `storm-of-0.5` and `storm-of-0.4`.

| Options | Joins a second | In 0.4.0 | Watchers' longest still, s | In 0.4.0 |
|---|---|---|---|---|
| `CORES=1 RATE=800`, with no Chromium | 624, 678, 617 | 0, 0, 0 | 0.2, 0.2, 0.2 | 17, 17, 20 |
| `CORES=4 RATE=7500` | 1,962, 2,367, 2,050 | 0, 0, 0 | 0.2, 0.2, 0.3 | 26, 25, 25 |
| `CORES=4 RATE=2400 STANDBY=1` | 2,404, 2,401, 2,166 | (0, 228, 159) | 0.2, 0.2, 0.3 | (28, 22, 21) |
| `CORES=4 RATE=1000 PAGE=1` | 125, 126, 122 | 0, 0, 0 | 0.2, 0.2, 0.4 | 15, 29, 29 |

Joins are those of the second half. Watchers missed nothing in those runs of 0.5, and the standby never took over.
Release 0.4.0 is `b1cd8a3c`, under a storm that speaks its protocol. It took turns with 0.5 for the first row, and ran on another such machine for the rest. In brackets the generator fell behind, so those runs prove nothing. They had 3, 5 and 5 needless takeovers.

| Options | `joined` | Wait, 99%, s | Longest still, s | The origin's cores |
|---|---|---|---|---|
| `CORES=4 RATE=3200`, of which 2,895 a second got in | 0.86 | Never | 0.2 | 3.7 |
| `CORES=8 RATE=4444 DURATION=90 LOSS=0.05 ROUND_TRIP_MS=100` | 0.82 | Never | 2.4 | 6.5 |
| `CORES=3 TRACKERS=4 PAID=1 KILL=tracker RATE=3000` | 1.000 | 5.1 | 0.2 | 0.15 |
| The same at 8,000 for 20 s. The generator fell behind, so it proves nothing | 0.50 | Never | 0.2 | 0.94 |
| The origin killed under 60,000: `CORES=4 RATE=1200 DURATION=50 KILL=origin OPTIONS="--tail 22 --kill-at 62"` | 1, 1, 1 | 1.7, 1.7, 1.8 | **1.2, 1.1, 1.2** | 2.3, 2.1, 2.2 |

Chromiums watched only in the third of those and the last. Four trackers of one core, offered 3,000 a second, [let in 1,280 to 1,530](1520-overload-that-passes.md).

**These goals are missed.** [Journal 1524](1524-the-storms-of-0.5.md) says why.

| Goal | Measured |
|---|---|
| 1,000 joins a second for each core | 620 to 720 |
| 160 first visits a second, with the page | 122 to 126 |
| A `joined` of 0.999 at 4,444 a second on a lone origin, and 99% within 3 s | 0.82, with all 20,000 descriptors in use |
| A `joined` of 0.995 at 8,000 a second, at four trackers on one machine | Shown only at 3,000 |

### A relay that feeds browsers

`cargo bench --bench cost -- relay`, at `72eec80f`, over loopback on an idle virtual machine of 32 cores. Scripted children with real DTLS and SRTP each book an eighth of 2 Mbit/s, and all were fed.
The goals are 4 Gbit/s in one process, and 1.2 for each core, which one run in three missed. The roofline is 2.9.

| Options | Gbit/s | For each core that it used |
|---|---|---|
| One thread, 2,700 children | 0.75, 0.72, 0.76 | 1.43, 1.14, 1.41 |
| `RELAY_THREADS=7 RELAY_CHILDREN=16800` | 4.69, 4.56, 4.67 | 1.29, 1.08, 1.27 |

## The audit

### What is claimed, and what checks it

| Claim | Where it is made | Checked by |
|---|---|---|
| 1. Apps and browsers play only the origin's bytes, and apps report every gap | [README](../README.md#what-it-promises) | Every broadcast and attack. Browsers' bytes in `browsers` and `ailing` |
| 2. In order, and at most 8 s behind, on the screen too | README, [Watching](../docs/viewer/README.md) | Every broadcast and attack, and the `ladder_*` drills |
| 3. 99% is decoded under loss and churn | README | Every broadcast |
| 4. The cap holds. The excess waits, is told so, and harms nobody | README | Every broadcast and attack; the crowds of `near`, `far`, `ladder` and `browsers` |
| 5. Durable before it is sent, and no number twice, even on a stalled or full disk | README, [the threat model](../docs/security.md) | Every broadcast |
| Viewers wait for a lone origin, and resume within a few seconds | [Operating](../docs/broadcaster/operating.md#without-one) | `near`, `far`, `ailing` |
| An origin whose uplink recovers is soon back at its cap | [The full list](../audit/promises/PROMISES.md) | `ailing`, by how soon viewers resume |
| A standby has pictures moving in 3 s, even with only the edge | [Operating](../docs/broadcaster/operating.md#with-a-standby) | The last four |
| It takes over from an origin that falls behind, or whose input ends | The same | `ailing`; the drills `stalled_disk`, `starved_feed` and `broken_pipe`, which allow 5 s |
| Either origin may move, or lose its name | The same | The drills `*_moved` and `*_name_gone`. A move may cost 10 s |
| Releases with a version in common can share a swarm | [Operating](../docs/broadcaster/operating.md#upgrading-one-server-at-a-time) | The last four |
| Losing a tracker costs nothing, and a relay no more than a viewer. A relay keeps its cap | Operating, [Relays](../docs/broadcaster/relays.md) | `ailing`, where both are slowed. Neither is killed |
| A failed ffmpeg is replaced, and its backlog is never played late | [Operating](../docs/broadcaster/operating.md#when-the-input-stops) | The drills `transcoder_crash` and `ladder_*` |
| The edge keeps its budget. One that is slow, down or lying costs only time | [An edge](../docs/broadcaster/edge.md#when-the-edge-fails) | `standby`, `ladder`, `ailing` |
| HLS players go on through a takeover | [Televisions](../docs/broadcaster/televisions.md#a-restart-or-a-takeover) | The drill `hls_through_takeovers` |
| A slow line gets a softer picture, and a pinned one is kept | [Video](../docs/broadcaster/video.md) | `ladder` |
| Viewers who step down together do not starve the quality that they leave, and a browser finds a thin connection during its first fetch | The full list | Not audited. `lab`: `renditions`, simulated only |
| A viewer keeps 45% of a shared uplink in a busy scene, and drains a very deep buffer | The full list | Not audited. [Unit tests](../crates/proto/src/viewer/tests/uplink.rs) on a model, and never against the kernel's TCP |
| `--max-upload` holds in every second | Watching | `near`, `far` |
| With no peers, no other viewer learns the address | [Personal data](../docs/privacy.md) | `ailing`, by counting packets |
| An office draws only a few copies | [Offices](../docs/broadcaster/offices.md) | The `office*` drills |
| A stranger cannot break the cap, or starve those who are watching | [The threat model](../docs/security.md#what-is-defended) | The attacks that it names |
| A recorded SRT handshake is refused, and a playlist cannot name a private server | The same | The drills `replayed_srt_handshake` and `playlist_*` |
| The origin says so when it cannot carry a track | [Video](../docs/broadcaster/video.md#captions-languages-and-cues) | The drills `av1_input` and `dropped_track` |

### Verdicts

**Promises 1 and 5 were kept. Promise 2 was broken for an instant, as a stopped browser woke. Promise 3 was kept in five broadcasts, and broken in `ailing`. Promise 4 was kept here, but [is known to break](../docs/known-issues.md) in cases that the audit does not have.**

This is on seed 1, run in parts on a busy machine: `standby` at `ad90d7c9`, `ailing` and whatever had been fixed at `1729c83a`, and the rest at `a9a36b9c`.
The broadcasts kept 117 of their 129 checks. Three others are known issues, and **[nine of `ailing` fail](1606-the-audit-on-protocol-2.md#what-is-still-red), so `make audit` does not pass.**
At `6484979e`, which has the code of 0.6.0, [it failed too](3954-the-audit-of-0-6-0.md): on three checks of `ailing`, one each of `ladder` and `browsers`, and one attack of 71. The rest of this section is of the earlier run.
All 71 attacks and all 22 drills were kept. Under attack the fullest second held 95.4% of the cap, and viewers played at least 99.4%. Of the 29 security cases, 21 were kept and 8 are known issues.
[The check of the full list of promises](../audit/promises/README.md#verdicts) has verdicts of its own. It judges each viewer singly, and so is stricter about promise 3. It also covers many matches, HLS players, rewind and the bill.
At `6484979e`, which has the code of 0.6.0, it kept 144 of 146 promises. **One bill was 5.5% too high, and one refusal had the wrong status.** Promise 3 was kept on that seed, and broken on the one before. [The known issues](../docs/known-issues.md) have what is left.

| Promise | Verdict | Evidence, from all six broadcasts |
|---|---|---|
| **1.** What is played is the origin's | Kept | Apps' 307,632 plays and all that browsers decoded equal the log, and the log holds the input. Apps reported their gaps |
| **2.** In order, and at most 8 s behind | **Broken** as a browser woke | One showed a picture 13.4 s old [at that instant](../docs/promises.md#where-the-promises-stop). Otherwise the latest play was 7.31 s old, and the oldest picture on a screen 7.39 s |
| **3.** 99% is decoded under loss and churn | **Broken** in `ailing` | Apps at home played at least 99.9% of what was due in each broadcast, and so did each kind of browser in `browsers`. In `ailing`, Chromium decoded 96.2%, and an app with no peers 92.0% |
| **4.** The cap holds | Kept | An origin's fullest second held 95.7%, with headers, and the relay's 96.8%. The edge used at most 68% of its budget |
| The excess waits, and harms nobody | Kept | Beside four crowds, everyone else played at least 99.9% |
| **5.** Durable before it is sent, and no number twice | Kept | Nothing played before its sync returned. Every number was unique, over old, empty and full disks |

| Other claims | Verdict | Evidence |
|---|---|---|
| Viewers resume within a few seconds of a lone origin's return, taken as 5 | Kept | 2.3 s at worst after a restart, and 3.2 s after a cut or a pause |
| The same when a slow origin recovers | Kept in the last run | In two earlier ones, an app went on skipping for 15 s |
| Pictures move within 3 s of a takeover | **Broken** in `ailing` | One browser stood still for 3.5 s |
| As soon for those whose own connections slow to 1 Mbit/s at that moment | **Broken** | One browser stood still for 4.1 s |
| A standby takes over from a sick origin in about 2 s, or 3 s if a quarter of its feed comes | Kept, against the drills' 5 s | 2.0 s from a stalled disk or a broken pipe, and 3.8 s from a starved feed |
| Both sides of a split audience go on within 5 s | Kept | 1.8 s at worst |
| Offices come back after a fault, taken as 10 s | **Broken** in `ailing` | With a separate tracker and a small budget, a browser was queued for 32 s after a takeover. Elsewhere 6.5 s at worst |
| Browsers show a picture within 10 s of the page | **Broken** in `ailing` | One with no UDP stayed in the queue for the edge throughout. The eight of `browsers` took 2.3 s at most |
| A connection that slows gets a softer picture, and an app later the best again | Kept | In `ladder` |
| A slow disk costs no video | Kept in two runs of three | All was played while each sync took 0.7 s. In the other, the standby took over, and 92.7% was played |

**With nothing excused,** apps at home played 98.5% of `standby`, 99.5% of `ladder`, 99.8% of `browsers` and 94.4% of `ailing`. Right through a lone origin's faults, apps played 99.1% in `near` and 86.0% in `far`.

Promise 3 is also **known to fail** in cases that the audit does not have, and [the known issues](../docs/known-issues.md) list them. These were measured for release 0.3, and not again. [The results](../docs/results/README.md) have the simulated ones in full.

| Who | How measured | What was lost |
|---|---|---|
| Twelve browsers on a small origin | Simulated: `few.toml`, 100 seeds | Up to 2 runs are under 99%, the worst at 96%. With three parents that promise and send nothing, up to 3 are, the worst at 84%. With a rate that swings, 1 is, at 82%. With no RTP, 4 to 9 are, the worst at 77% |
| Small swarms whose rate swings, mostly on connections shared with TCP | Simulated: [the soak](1006-simulated-results-of-0.3-and-0.4.md#the-soak) | 8 of the 1,667 runs that expect the promise miss it, the worst at 94% |
| Audiences with connections too slow for the lowest rendition | Simulated: `world` and `world-edge` | They pull the whole audience down to 98.9 to 99.2%, and to about 97% in `world-edge`, where offices miss too |
| Viewers behind a symmetric NAT with no IPv6, where few others can be reached | Simulated: `carriers.toml`, before [they had a reserve](520-a-reserve-on-scarce-paths.md) | A few lost their places to the crowd. That group played about 99% |
| A browser that shares a deep queue with a BBR upload | [Real](#browsers-on-rtp) | It skipped over 1% in two trials of seven |
