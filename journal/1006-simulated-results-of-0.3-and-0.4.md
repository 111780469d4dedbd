# 1006. Simulated results of releases 0.3 and 0.4

The raw reports are in `docs/results` at `b1cd8a3c`.

Everything on this page is **simulated**. [Real programs and real browsers](5351-results-up-to-0.6.md#results-with-real-programs) have a page of their own, as do [the loader for hls.js](5351-results-up-to-0.6.md#beside-an-hls-service) and [releases 0.1 and 0.2](1004-simulated-results-of-0.1-and-0.2.md).
The simulator runs the shipped protocol packet by packet, with 8 bytes standing in for each payload and checksums for cryptography. Packets are charged their full size.
[Scenarios](../docs/contributor/scenarios.md#the-figures) defines the figures, and shares are rounded down. To repeat one, check out its commit and run:

```sh
cargo build --release
target/release/swarmcast-lab sim scenarios/NAME.toml --seed N --report report.json
```

## Release 0.4

Only these were run again after [the fixes of 0.4](../CHANGELOG.md), at `ac709063` and on seed 1. None had a violation. The figures in brackets are 0.3's worst of three seeds.

| Scenario | `served` | `on_time` | Join p50 / p99, s | Delay p50, s | Wasted | Met |
|---|---|---|---|---|---|---|
| `rehearsal` | 1.0000 (0.9999) | 1.0000 (1.0000) | 1.02 / 2.55 (0.99 / 2.58) | 1.44 (1.43) | 3.0% (3.0%) | 13 of 13 |
| `tabs` | 0.9996 (0.9994) | 0.9999 (0.9999) | 2.08 / 6.67 (2.06 / 6.79) | 3.71 (3.58) | 6.0% (5.4%) | 7 of 7 |
| `world-ladder` | 0.9969 (0.9977) | 0.9983 (0.9986) | 1.62 / 9.66 (1.39 / 9.60) | 3.85 (3.87) | 11.5% (10.6%) | 7 of 12 |

`world-ladder` misses one more expectation than it did: thin lines are served 0.968 of the time, where 0.97 is wanted.

The soak's seeds from 10,000,000 on run each swarm with and without a weak crowd. **In 1 of the 150 from 10,030,000, the crowd took earlier viewers under 99%,** to 95.8%.
At `bfcd9d7a`, a little earlier, it did so in 7 of about 400 from 10,020,000, the worst at 95.0%. We meant to run 2,000, and stopped for lack of time. Each miss breaks promise 4.

## Release 0.3

Each figure is the worst of its seeds, and *Met* counts the scenario's own expectations. No run has a violation. The reports are in `simulated/`.
That release's code is that of `e2d6c728`. **Most rows are of earlier commits,** and were not run again after later changes to ladders, edges, busy scenes and slow uplinks.

| Scenario | Seeds | `served` | In 0.2 | `on_time` | Join p50 / p99, s | Delay p50, s | Wasted | Wire cost | Met | Commit |
|---|---|---|---|---|---|---|---|---|---|---|
| **`final-tabs`** | 1 | 0.9979 | 0.9913 | 0.9999 | 1.97 / 7.51 | 2.93 | 2.9% | 1.247 | 7 of 7 | `2d52b824` |
| `final-tabs-tenth` | 1 | 0.9993 | 0.9942 | 0.9999 | 1.97 / 6.57 | 3.01 | 3.2% | 1.251 | 7 of 7 | `b6ec6877` |
| `tabs` | 3 | 0.9994 | 0.9921 | 0.9999 | 2.06 / 6.79 | 3.58 | 5.4% | 1.288 | 7 of 7 | `14956205` |
| `tabs-fifth` | 1 | 0.9978 |  | 0.9998 | 2.31 / 7.99 | 3.63 | 5.2% | 1.340 | 6 of 7 | `14956205` |
| `browsers` | 1 | 0.9996 | 0.9960 | 0.9999 | 1.87 / 6.43 | 3.12 | 3.6% | 1.257 | 1 of 1 | `14956205` |
| `mobile` | 3 | 0.9988 |  | 1.0000 | 1.64 / 3.19 | 3.34 | 3.4% | 1.269 | 6 of 6 | `14956205` |
| `mobile-liars` | 3 | 0.9956 |  | 0.9999 | 1.93 / 12.5 | 3.68 | 4.5% | 1.305 | 4 of 4 | `14956205` |
| `building` | 2 | 1.0000 |  | 1.0000 | 0.44 / 1.48 | 2.09 | 0.8% | 1.153 | 3 of 3 | `14956205` |
| `ordinary-day` | 3 | 0.9999 |  | 1.0000 | 1.61 / 3.98 | 2.77 | 2.9% | 1.199 | 5 of 5 | `14956205` |
| `world` | 3 | 0.9164 | 0.9048 | 0.9890 | 1.82 / never | 3.58 | 4.8% | 1.251 | 11 of 12 | `14956205` |
| `world-edge` | 3 | 0.9608 | 0.9555 | 0.9718 | 1.42 / never | 3.58 | 5.9% | 1.267 | 8 of 10 | `b7bda336` |
| `world-ladder` | 3 | 0.9977 | 0.9941 | 0.9986 | 1.39 / 9.60 | 3.87 | 10.6% | 1.317 | 8 of 12 | `e2d6c728` |
| `short` | 6 | 0.9943 | 0.9998 | 0.9989 | 2.19 / 12.2 | 2.21 | 5.5% | 1.260 | 4 of 6 | `e2d6c728` |
| `rehearsal` | 3 | 0.9999 | 1.0000 | 1.0000 | 0.99 / 2.58 | 1.43 | 3.0% | 1.220 | 13 of 13 | `14956205` |
| `homes` | 1 | 0.9999 | 0.9999 | 1.0000 | 1.18 / 4.49 | 1.58 | 3.0% | 1.221 | 7 of 7 | `14956205` |
| `carriers` | 3 | 0.7244 | 0.7222 | 0.9998 | 1.27 / never | 1.41 | 3.0% | 1.220 | 7 of 7 | `18c98d16` |
| `hostile` | 1 | 1.0000 | 1.0000 | 1.0000 | 1.14 / 3.45 | 1.70 | 3.0% | 1.289 | 5 of 5 | `14956205` |
| `liars` | 1 | 0.9999 | 0.9998 | 1.0000 | 1.21 / 3.87 | 1.60 | 3.6% | 1.277 | 5 of 5 | `14956205` |
| `lines` | 1 | 0.9082 | 0.9083 | 0.9969 | 1.23 / never | 2.15 | 3.5% | 1.200 | 8 of 8 | `14956205` |
| `failover` | 1 | 0.9966 | 0.9965 | 0.9976 | 1.39 / 3.44 | 1.43 | 3.1% | 1.223 | 4 of 4 | `b7bda336` |
| `overload` | 1 | 0.4972 | 0.4935 | 0.9999 | never / never | 2.00 | 3.2% | 1.221 | 5 of 5 | `14956205` |
| `blackout` | 1 | 0.9991 | 0.9991 | 0.9999 | 1.12 / 7.78 | 1.43 | 3.2% | 1.220 | 4 of 4 | `b7bda336` |
| `club` | 1 | 0.9994 | 0.9996 | 1.0000 | 1.07 / 7.88 | 1.48 | 3.0% | 1.224 | 5 of 5 | `14956205` |

`final-tabs` has 400,000 browsers, and takes 113,000 seconds of processor time and 56 GB. `final-tabs-tenth` is a tenth of it, and `tabs` a fortieth. In `tabs-fifth`, a fifth of the browsers have no RTP.
In `carriers`, `lines`, `overload`, `world` and `world-edge`, some viewers have no path, no line or no upload to be served with, and the expectations are about the others.

**`final`, with 400,000 apps, has not been run since 0.2.** There it served 0.9999. Its small copy, `rehearsal`, has hardly changed since.
Nor was the baseline run again: [that comparison](1004-simulated-results-of-0.1-and-0.2.md#release-01-for-comparison) is of 0.1.

### What falls short

| Where | Figure | Wanted | What we know |
|---|---|---|---|
| `final-tabs` | `served` 0.9979; join p99 7.5 s | 0.998; 5 s | Nearly all of the loss is the wait to start. One join in a thousand takes over 85 s, and 1,074 viewers are still queued at the end. We have not traced who they are |
| `tabs` | Join p99 6.8 s; wire cost 1.29 | 5.5 s; 1.26 | The larger copies cost 1.25 |
| `tabs-fifth` | The worst 10 s play 0.9898 | 0.99 | |
| `world` | Thin lines' overrun is 1.10 to 1.12 in two seeds | 1.1 | |
| `world-edge` | Browsers' join 1.4 / 7.7 s | 1 / 5 s | Leases are held at their peak rate, so quick starts are refused while about half the budget is idle. One seed of 0.3 gave 1.4 / 7.5 s |
| `world-ladder` | `quality` 0.94, and 0.35 to 0.37 on thin lines; join 1.4 / 9.6 s | 0.95 and 0.5; 1 / 4 s | Thin lines [start sooner than they did](246-finding-a-thin-line.md), but on the lowest rendition, and seldom climb |
| `short` | One seed of six has an `on_time` of 0.99899, and a join p99 of 12 s | 0.999; 10 s | It shed 115 viewers, and was not traced. The other five serve 0.9999, as did all six runs of slightly earlier code, so the last changes may be to blame |

## Everyday broadcasts

These are [drawn at random](../docs/contributor/simulator.md#everyday-broadcasts), and in each everyone could be served. A family holds if 97% of its runs do, and none has an `on_time` under 0.97. Neither set of seeds had been run before.

| Family | Runs that held, at `d37c715d` | At `e2d6c728`, with at most 110 viewers |
|---|---|---|
| `swarm`, `campus`, `holes`, `edge`, `idle` | All | |
| `origin` | 99 of 100. On other seeds 96, which does not hold | |
| `budget` | 98 of 99 | |
| `slump` | 97 of 98 | 30 of 30 |
| `ladder` | 97 of 100, but one played 95.9% | 30 of 30 |
| `outage` | | 30 of 30 |

More cap, budget or upload should never serve fewer. Of 41 broadcasts tried that way, one did, by 0.16.

### Twelve browsers

On a small origin, 100 seeds each, at `0a2fbec7`. The aim for misses is 2 for the first and third, and 4 for the others.

| Scenario | Runs with an `on_time` under 0.99 | The worst | Mean `served` | Wanted |
|---|---|---|---|---|
| `few` | 0 | | 0.77 | 0.7 |
| `few-holes` | 2 | 0.84 | 0.85 | 0.8 |
| `few-swinging` | 1 | 0.82 | **0.53** | 0.55 |
| `few`, with no RTP | **6** | 0.79 | **0.31** | 0.37 |

### The soak

The 5,000 seeds from 2,000,000 draw on every key of the format. At `e2d6c728` none had a violation. **Eight missed promise 3, and two of those played under 97%,** at 94.5% and 96.1%. We wanted at most two, and none under 97%. Release 0.2 had 21.
We [worked on these very seeds](247-a-reserve-in-shared-lines.md), so others may do worse. Another 109 missed a lesser expectation, nearly always that latecomers are served soon after the faults.

## What these figures leave out

- **Delay is timed to the hand-over to the player,** [which adds its own](../docs/viewer/README.md#delay-on-the-screen).
- **`served` forgives any freeze that ends within 8 s.** `stalled`, in every report, is the share of time frozen. A swarm that is short
  of upload can serve 99% while frozen for over 10%.
- **`final` has no NAT and no browsers,** and its origin is so large that our first, untuned version passed it. The smaller scenarios say more.
- **Tabs are [a model](../docs/contributor/browsers.md#the-labs-model),** which leaves out the page's download and the decoder, and so flatters joining.
- **Processors are infinitely fast,** and [the simulator assumes more](../docs/contributor/simulator.md#what-it-assumes).
