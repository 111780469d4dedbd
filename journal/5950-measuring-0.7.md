# 5950. Measuring 0.7 against 0.6.0, and against p2p-media-loader 5.1

**The problem.** Most headline figures were of older code, or of one run, and the rival was three major versions old.

Each part ran on a virtual machine of 32 EPYC cores that ran nothing else, by turns with 0.6.0 (`201cf345`). Cells have the runs in order. Fixes went on meanwhile, so each part names its commit.

## Storms, at `1d73da24`

Scripted browsers, emulated links and release builds. Each version has its own script. Every run was valid, with no violation, and watchers missed nothing.
The rush had the machine to itself. The next four storms ran side by side on separate cores, and so did the last two.
The host withheld 101 core-seconds in the second round of 0.6.0, 220 in the third of 0.7, and under 5 in the others.

| `make storm` | Figure | 0.6.0 | 0.7 |
|---|---|---|---|
| `RATE=4444 DURATION=90 CORES=4 LOSS=0.05 ROUND_TRIP_MS=100` | `joined` | 0.341, 0.348, 0.411 | 0.770, 0.841, 0.652 |
| | Joins a second | 1,352, 1,421, 1,693 | 3,781, 4,292, 3,143 |
| | `joins_per_core_s` | 387, 391, 455 | 945, 1,066, 804 |
| | `origin_peak` | 0.35, 0.37, 0.43 | 0.41, 0.44, 0.37 |
| | Descriptors | 18,009, 17,776, 19,302 | 19,324, 19,323, 18,467 |
| | Longest still, s | 1.3, 0.5, 1.5 | 0.7, 1.2, 0.4 |
| `RATE=1000 CORES=3` | `joins_per_core_s` | 529, 520, 605 | 831, 871, 739 |
| `RATE=700 CORES=3 PAID=1` | `joins_per_core_s` | 400, 381, 444 | 500, 548, 468 |
| `RATE=500 CORES=1` | Joins a second | 502, 490, 503 | 496, 508, 502 |
| `RATE=800 CORES=1` | Joins a second | 633, 614, 721 | 795, 801, 741 |
| `RATE=1500 CORES=1` | Joins a second | 691, 740, 460 | 970, 1,306, 993 |
| `RATE=2400 CORES=1` | Joins a second | 597, 715, 432 | 1,100, 1,253, 694 |
| | Share of that round's best | 0.86, 0.97, 0.60 | 1.00, 0.96, 0.70 |

The medians of `joins_per_core_s` rose 1.6 times, and 1.25 with tickets. The goal was three. Of the rush's goals, only the watchers' is met.

**A wrong guess:** that one core could take 800 a second, so that 2,400 would be three times as many. It takes 1,000 to 1,300, so **0.7 was overloaded only about twice over.** Even so, one run fell under 80%. No watcher of a one-core storm stood still for over 0.2 s.

## Tuning the rival

5.1 ignores `highDemandTimeWindow`, which we used to set. One run of each, three at a time, while a build ran at low priority. `make compare` ran for 50 s, and `segments` of `make compare-hls` for 96.

| `urgentBufferThreshold` | Other settings | `compare`: MB | Stalled, % | `segments`: MB | Stalled, % |
|---|---|---|---|---|---|
| Unset | | 227 | 0 | 474 | 0 |
| 4 | | | | 387 | 0 |
| 3 | | 213 | 2.16 | | |
| 2 | | 196 | 2.60 | 363 | 0.15 |
| 1 | | 190 | 4.06 | | |
| 2 | One download at a time, of each kind | 208 | 1.41 | 389 | 0.04 |
| **2** | **Six from peers at a time, and 5 s of patience** | 195 | 0.76 | 352 | 0 |

The last is now the rig's. It stalls more than the defaults do, so `make compare` was run with both. Its distance from the live edge was not tuned again.

## Sixteen browsers, at `7968f07c`

`make compare ROUNDS=1 DURATION=60`, each system on 16 cores. Two of ours ran side by side, and the rival ran beside two HLS crowds. The servers are the development builds that the target uses.

| | Servers, MB | Behind live, s | First picture, s | 90th percentile | Last | Stalled, % | Within 1 s, of 22 | Never stalled | Cores |
|---|---|---|---|---|---|---|---|---|---|
| Rival, tuned | 237, 238, 236 | 7.23, 7.29, 7.48 | 0.97, 0.99, 0.97 | 1.67, 1.47, 1.46 | 2.2, 2.3, 2.0 | 0.44, 0.78, 2.69 | 11, 11, 11 | 20, 20, 17 | 0.42, 0.42, 0.42 |
| Rival, defaults | 271, 268, 270 | 7.35, 7.32, 7.49 | 0.99, 1.20, 1.23 | 1.56, 1.50, 1.51 | 2.0, 2.0, 1.8 | 0, 0.69, 0 | 11, 8, 7 | 22, 21, 22 | 0.38, 0.39, 0.40 |
| 0.6.0 | 42.0, 42.3, 41.5 | 1.42, 1.39, 1.41 | 2.12, 2.10, 2.13 | 3.04, 3.21, 2.59 | 3.5, 3.8, 3.7 | 0, 0.32, 0.06 | 2, 1, 2 | 22, 19, 21 | 0.62, 0.56, 0.60 |
| 0.7 | 41.7, 42.0, 41.2 | 1.37, 1.37, 1.38 | 1.85, 1.77, 1.83 | 2.97, 2.31, 2.70 | 3.2, 6.5, 3.2 | 0, 0, 0 | 0, 4, 1 | 22, 22, 22 | 0.60, 0.58, 0.60 |
| 0.6.0, edge | 50.4, 51.0, 50.1 | 1.91, 2.00, 1.93 | 0.95, 1.21, 0.72 | 2.67, 2.43, 2.21 | 3.1, 3.1, 3.4 | 0.21, 0.48, 0.81 | 12, 10, 13 | 19, 17, 14 | 0.64, 0.58, 0.62 |
| 0.7, edge | 52.3, 52.8, 52.7 | 1.92, 1.90, 1.95 | 0.86, 0.87, 0.88 | 1.74, 1.69, 2.03 | 2.3, 2.0, 2.3 | 0.75, 0.77, 0.40 | 14, 13, 12 | 15, 15, 18 | 0.62, 0.60, 0.62 |

Every goal here is missed. With no edge the first picture takes 0.86 of 0.6.0's time, for a goal of 0.7. With one it takes 0.9 of the rival's, for 0.5, our slowest tenth is still later, and stalls are over 0.2%. An edge also costs 4% more bytes than it did.

`make compare-hls ROUNDS=1 DURATION=120`, three at a time:

| Workload | | Servers, MB | Of that, the CDN | From peers | Behind live, s | First picture, s | Stalled, % |
|---|---|---|---|---|---|---|---|
| `segments` | Alone | 567, 567, 566 | 564, 564, 563 | | 15.2, 15.1, 15.3 | 1.05, 1.21, 0.98 | 0 |
| | Rival | 441, 441, 437 | 437, 437, 433 | 96, 102, 99 | 17.1, 17.3, 17.2 | 1.40, 1.39, 1.35 | 0, 0.35, 0.37 |
| | 0.6.0 | 192, 200, 192 | 139, 148, 140 | 405, 396, 403 | 15.1, 15.3, 15.1 | 1.34, 0.99, 1.13 | 0 |
| | 0.7 | 210, 199, 203 | 153, 146, 149 | 392, 399, 396 | 15.4, 15.5, 15.1 | 1.26, 1.05, 1.15 | 0 |
| `parts` | Alone | 507, 506, 507 | 503, 503, 503 | | 5.0, 5.0, 4.7 | 1.41, 1.36, 1.31 | 0.07, 0, 0 |
| | Rival | 412, 421, 444 | 407, 416, 440 | 112, 102, 85 | 15.8, 15.7, 15.9 | 1.39, 1.33, 1.17 | 0.26, 0.20, 0.05 |
| | 0.6.0 | 155, 155, 158 | 101, 104, 101 | 395, 392, 390 | 5.8, 5.9, 5.8 | 1.48, 1.53, 1.54 | 0 |
| | 0.7 | **191, 188, 196** | **137, 135, 141** | 390, 393, 387 | 6.1, 6.0, 6.0 | 1.41, 1.46, 1.69 | 0 |

**With parts, 0.7 costs 23% more than 0.6.0.** Peers give as much as before, so the CDN's extra bytes seem to be fetched twice, or never played. The cause is not traced.
The machine was a little busier for 0.7, whose third neighbour was the rival and not hls.js alone.

## Simulated, at `d22b965a`

| Scenario | Code | Seeds | `served` | `stalled` | Join p50, s | p99 | Delay p50, s |
|---|---|---|---|---|---|---|---|
| `rehearsal` | 0.6.0 | 1 to 3 | 1.0000 | 0.0016, 0.0017, 0.0017 | 1.02, 1.02, 1.02 | 2.51, 2.27, 2.47 | 1.44, 1.44, 1.45 |
| | 0.7 | 1, 2 | 1.0000 | 0.0015, 0.0015 | 1.01, 1.01 | 2.45, 2.41 | 1.41, 1.41 |
| `tabs` | 0.6.0 | 1 to 3 | 0.9996, 0.9997, 0.9995 | 0.0013, 0.0011, 0.0011 | 2.07, 2.05, 2.04 | 6.83, 6.37, 6.96 | 2.38, 2.14, 2.13 |
| | 0.7 | 1, 2 | 0.9994, 0.9994 | 0.0014, 0.0013 | 2.04, 2.01 | 6.64, 6.30 | 2.27, 2.19 |
| `extra/final-tabs-tenth` | 0.7 | 1 | 0.9982 | 0.0036 | 2.88 | 6.95 | 1.82 |
| `studies/league-shipped` | 0.7 | 1, 2 | 0.9984, 0.9991 | 0.0034, 0.0025 | 1.03, 1.04 | 6.05, 3.75 | 2.88, 2.85 |
| `phones` | 0.7 | 1 to 3 | **0.931, 0.866, 0.920** | 0.002, 0.009, 0.023 | 3.85, 4.31, 3.56 | 38, never, never | 3.44, 3.91, 3.55 |
| `phones-slump` | 0.7 | 1 to 3 | 0.990, 0.977, 0.986 | 0.066, 0.057, 0.058 | 1.93, 2.24, 2.00 | 5.7, 10.6, 7.4 | 3.38, 3.82, 3.58 |

No run had a violation. `league-shipped` had a `quality` of 0.913 and 0.896, and an `offload` of 0.334 and 0.341.

Two look worse than their records from before cards. The tenth had 0.9990 and a median join of 2.46 s, on the same seed. `phones` had 0.989 to 0.999 on seeds 11 to 13, and those now give 0.902, 0.878 and 0.943, at both `1d73da24` and `549ccb6a`. On today's file, 0.6.0 gives 0.623 for seed 11. Neither is traced.

## Not measured

- The third seed of 0.7's larger scenarios, and 0.6.0 on the tenth, ran out of time. The tree of 0.6.0 has no `phones`, `phones-slump` or `league-shipped`.
- The first version, `de98dbf`, builds, and refuses `tabs`, since it has no browsers. On `rehearsal` it was stopped after 240 s on four threads, three times: too short a limit. Its figures are those recorded at that commit.
- The storm of two million, the storm with the page, the other leagues, the runs on the rig, the proxy and the programs' costs were not run again.
