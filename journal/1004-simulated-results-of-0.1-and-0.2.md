# 1004. Simulated results of releases 0.1 and 0.2

The raw reports are in `docs/results` at `b1cd8a3c`.

Everything on this page is **simulated**; [real programs and real browsers](1005-real-results-of-0.1-and-0.2.md) have a page of their own. The simulator runs the
shipped protocol packet by packet, with 8 bytes standing in for each payload and checksums for cryptography. Packets are charged
their full size. [Scenarios](../docs/contributor/scenarios.md#the-figures) defines the figures, and shares are rounded down.

To repeat a figure, check out its commit and run:

```sh
cargo build --release
target/release/swarmcast-lab sim scenarios/NAME.toml --seed N --report report.json
```

## Release 0.2

This is `1e8f6f3`, and `42f54a6` for `final-tabs`, `world-ladder` and `browsers`. [Some mends came later](1004-simulated-results-of-0.1-and-0.2.md#after-the-last-mends). Each figure is the worst of its seeds, and *Met* counts the scenario's own expectations. No run has a violation,
though `world-ladder` first showed one through [a fault in the lab](115-where-the-origins-bytes-go.md#a-fault-in-the-lab). The reports are in
`0.2/simulated/`.

| Scenario | Seeds | `served` | `on_time` | Join p50 / p99, s | Delay p50, s | Wasted | Wire cost | Met |
|---|---|---|---|---|---|---|---|---|
| **`final-tabs`** | 1 | 0.9913 | 0.9999 | 2.91 / 15.4 | 3.12 | 2.7% | 1.378 | 6 of 7 |
| `final-tabs-tenth` | 1 | 0.9942 | 0.9999 | 2.92 / 9.09 | 3.20 | 3.1% | 1.385 | 5 of 7 |
| `tabs` | 3 | 0.9921 | 0.9995 | 3.15 / 10.6 | 3.70 | 4.4% | 1.412 | 4 of 7 |
| `world` | 3 | 0.9048 | 0.9855 | 2.44 / never | 3.19 | 4.5% | 1.352 | 10 of 12 |
| `world-edge` | 3 | 0.9555 | 0.9682 | 1.61 / never | 3.43 | 5.0% | 1.345 | 7 of 10 |
| `world-ladder` | 3 | 0.9941 | 0.9967 | 1.39 / 14.1 | 3.85 | 8.6% | 1.388 | 6 of 12 |
| `final` | 1 | 0.9999 | 0.9999 | 0.97 / 2.46 | 1.36 | 2.8% | 1.217 | 13 of 13 |
| `rehearsal` | 3 | 1.0000 | 1.0000 | 0.98 / 2.59 | 1.41 | 3.0% | 1.220 | 13 of 13 |
| `browsers` | 1 | 0.9960 | 0.9999 | 2.69 / 8.85 | 3.29 | 3.4% | 1.372 | 1 of 1 |
| `homes` | 1 | 0.9999 | 0.9999 | 1.11 / 4.62 | 1.54 | 3.1% | 1.222 | 7 of 7 |
| `carriers` | 3 | 0.7222 | 1.0000 | 1.29 / never | 1.40 | 3.1% | 1.222 | 7 of 7 |
| `hostile` | 1 | 1.0000 | 1.0000 | 1.14 / 3.30 | 1.64 | 3.0% | 1.290 | 5 of 5 |
| `liars` | 3 | 0.9998 | 0.9999 | 1.21 / 5.60 | 1.61 | 3.4% | 1.278 | 5 of 5 |
| `lines` | 3 | 0.9083 | 0.9933 | 1.22 / never | 2.36 | 3.6% | 1.205 | 8 of 8 |
| `short` | 3 | 0.9998 | 0.9999 | 2.14 / 6.58 | 2.12 | 5.1% | 1.254 | 6 of 6 |
| `failover` | 3 | 0.9965 | 0.9975 | 1.37 / 3.51 | 1.44 | 3.2% | 1.225 | 4 of 4 |
| `overload` | 1 | 0.4935 | 1.0000 | never / never | 1.84 | 3.1% | 1.220 | 5 of 5 |
| `blackout` | 1 | 0.9991 | 0.9999 | 1.13 / 7.82 | 1.47 | 3.1% | 1.219 | 4 of 4 |
| `club` | 1 | 0.9996 | 1.0000 | 1.06 / 5.71 | 1.45 | 3.2% | 1.226 | 5 of 5 |

`final-tabs` takes 147,000 seconds of processor time and 64 GB. `final-tabs-tenth` is that file with a tenth of its viewers and of its origin's cap,
and `tabs` is a fortieth. In `carriers`, `lines` and `overload`, some viewers have no path, no line or no upload to be served with, and the expectations are about the others.

`served` for the groups of the world's mix. An edge brings in the offices, which have no UDP, and a ladder the thin lines. Both kept within 57% of their budget, and left over 90% of the bytes to the swarm.

| Scenario | Apps | Tabs | Phones | Offices | Thin lines |
|---|---|---|---|---|---|
| `world` | 0.999 | 0.995 | 0.992 | 0.000 | 0.306 |
| `world-edge` | 0.999 | 0.996 | 0.997 | 0.942 | 0.471 |
| `world-ladder` | 0.999 | 0.996 | 0.998 | 0.998 | 0.939 |

![The audience of `final-tabs`](../docs/images/final-tabs-audience.svg)
![The audience of `final`](../docs/images/final-audience.svg)
![The delay in `final`](../docs/images/final-delay.svg)

### After the last mends

Journals [163](163-beside-a-transfer.md) to [165](165-asking-the-tabs.md) changed small swarms, and lines shared with TCP. These runs check that large ones still hold, and show little change.
They are of `c2c076d` for seed 1, and of `8026624` for the other seeds and for the two ladders. The finals and the whole soak were not run again. The reports are in `0.2/later/`.

| Scenario | Seeds | `served` | `on_time` | Join p50 / p99, s | Delay p50, s | Wasted | Wire cost | Met |
|---|---|---|---|---|---|---|---|---|
| `tabs` | 2 | 0.9937 | 0.9995 | 3.12 / 9.97 | 3.71 | 4.5% | 1.414 | 4 of 7 |
| `world` | 3 | 0.9051 | 0.9860 | 2.43 / never | 3.18 | 4.4% | 1.349 | 11 of 12 |
| `world-edge` | 2 | 0.9548 | 0.9704 | 1.58 / never | 3.42 | 5.0% | 1.344 | 7 of 10 |
| `world-ladder` | 2 | 0.9938 | 0.9965 | 1.31 / 14.8 | 3.74 | 9.3% | 1.400 | 6 of 12 |
| `rehearsal` | 1 | 1.0000 | 1.0000 | 0.98 / 2.59 | 1.42 | 3.0% | 1.220 | 13 of 13 |
| `homes` | 1 | 0.9999 | 0.9999 | 1.11 / 4.35 | 1.55 | 3.1% | 1.222 | 7 of 7 |
| `carriers` | 1 | 0.7226 | 1.0000 | 1.25 / never | 1.38 | 3.1% | 1.221 | 7 of 7 |
| `hostile` | 1 | 1.0000 | 1.0000 | 1.14 / 3.52 | 1.68 | 3.0% | 1.289 | 5 of 5 |
| `liars` | 1 | 1.0000 | 1.0000 | 1.11 / 3.02 | 1.51 | 3.4% | 1.273 | 5 of 5 |
| `lines` | 1 | 0.9083 | 0.9977 | 1.18 / never | 2.17 | 3.5% | 1.200 | 8 of 8 |
| `short` | 3 | 0.9999 | 0.9999 | 2.16 / 4.80 | 2.17 | 4.8% | 1.248 | 6 of 6 |
| `failover` | 1 | 0.9966 | 0.9976 | 1.36 / 3.39 | 1.41 | 3.1% | 1.223 | 4 of 4 |
| `overload` | 1 | 0.4939 | 0.9999 | never / never | 1.86 | 3.1% | 1.220 | 5 of 5 |
| `blackout` | 1 | 0.9991 | 0.9999 | 1.12 / 8.14 | 1.48 | 3.1% | 1.219 | 4 of 4 |
| `club` | 1 | 0.9997 | 1.0000 | 1.03 / 3.14 | 1.44 | 3.0% | 1.224 | 5 of 5 |

### What falls short

| Where | Figure | Wanted | Why |
|---|---|---|---|
| `final-tabs` | Join p99 15.4 s | 8 s | Nine in ten start within 5.2 s, and all that is lost is the wait to start. About 11,000 are in the queue throughout the rush, and 1,200 still at the end. We have not traced who waits longest |
| `tabs` | Join p50 3.10 to 3.15 s, p99 9.0 to 10.6 s; wire cost 1.41 | 3 and 8 s; 1.38 | A swarm of tabs doubles only every 2.5 s, and a dozen round trips come before a picture. [Journal 117](117-the-last-tenth.md) |
| `final-tabs-tenth` | Join p99 9.1 s; wire cost 1.385 | 8 s; 1.38 | As for `tabs` |
| `world` | Tabs' join p99 8.4 to 8.9 s; thin lines' overrun up to 1.11 | 8 s; 1.1 | The slowest tabs are in the group that shares its lines with TCP transfers |
| `world-edge` | Tabs' join p50 1.8 to 1.9 s, p99 8.6 to 8.8 s; their `served` 0.9967 in two seeds | 1 and 5 s; 0.997 | Leases are held at their peak rate, so most quick starts are refused while half the budget is idle. [Journal 115](115-where-the-origins-bytes-go.md) |
| `world-ladder` | `served` 0.9941 to 0.9951; thin lines' 0.94 to 0.95, at a `quality` of 0.35; `quality` 0.946; join p50 1.3 to 1.4 s, p99 13 to 14 s | 0.995; 0.97 and 0.5; 0.95; 1 and 4 s | A thin tab starts at the top, takes seconds to find that out, and then goes to the bottom. [Journal 116](116-thin-lines-with-an-edge.md) |
| `rehearsal` | Join p99 2.35 to 2.59 s; wire cost 1.22 | 2.5 s; 1.20 | We spent a lane on delay. [Journal 107](107-a-small-origin.md) |

**The soak** ran the 5,000 seeds from 2,000,000, which draw on every key of the format. None had a violation, but 115 missed an expectation, mostly that latecomers are served after the faults.
[The page on the promises](../docs/promises.md) lists where the third is known to fail.

## Release 0.1, for comparison

This is `e73bc4d`, whose programs are those of `7020bd0`. Each figure is the worst of seeds 1 to 3, but `final` is seed 1. The **baseline** is the
first version that ran, `de98dbf`, on seed 1. The reports are in `0.1/simulated/` and `baseline/`,
and that commit's own documents have more.

| Scenario | `served` | `on_time` | Join p50 / p99, s | Ready p50 / p99, s | Delay p50, s | Wasted | Wire cost | The baseline's `served` |
|---|---|---|---|---|---|---|---|---|
| `final` | 0.99999 | 0.99999 | 1.15 / 2.97 | 0.77 / 1.29 | 1.46 | 2.5% | 1.210 | 0.99995 |
| `rehearsal` | 1.0000 | 1.0000 | 1.20 / 3.13 | 1.05 / 1.57 | 1.74 | 2.7% | 1.212 | 0.2380 |
| `homes` | 0.9998 | 0.9999 | 1.41 / 6.59 | 1.06 / 1.64 | 1.86 | 2.7% | 1.214 | 0.6203 |
| `hostile` | 0.9999 | 0.9999 | 1.47 / 4.92 | 1.05 / 1.85 | 2.05 | 3.0% | 1.286 | 0.0062 |
| `overload` | 0.4955 | 0.9999 | never / never | 1.16 / 1.85 | 2.04 | 2.3% | 1.213 | 0.0570 |
| `blackout` | 0.9990 | 0.9999 | 1.41 / 8.38 | 0.99 / 1.67 | 1.71 | 2.8% | 1.213 | 0.5532 |
| `club` | 0.9991 | 1.0000 | 1.35 / 7.62 | 0.89 / 1.51 | 1.76 | 3.1% | 1.222 | 0.4104 |

`overload` has upload for only about half its audience. `browsers`, with 80% tabs, served 0.986, but the lab then charged too little for a tab's
HTTPS, so that figure does not compare with today's. Of 60 freshly drawn scenarios, 56 served 0.99 or more, and the worst 0.79.

### Served against supply

1,200 viewers with the final's churn for four minutes, their uplinks scaled; seed 1, at `e73bc4d`.
`scripts/supply-curve.py` writes the scenarios and draws the curve.

![Served against supply](../docs/images/supply.svg)

| Supply | 0.99 | 1.09 | 1.19 | 1.29 | 1.38 | 1.48 | 1.68 | 1.97 |
|---|---|---|---|---|---|---|---|---|
| `served` | 0.659 | 0.765 | 0.871 | 0.966 | 0.999 | 0.999 | 1.000 | 1.000 |
| `on_time` | 0.9999 | 0.9998 | 0.9999 | 0.9999 | 0.9999 | 1.0000 | 1.0000 | 1.0000 |

Those who are let in keep watching at any supply. We wanted 0.92 at a supply of 1.19; [journal 83](83-shedding-and-supply.md) says why later work reached only 0.82 to 0.89.
