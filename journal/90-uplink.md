# One estimator for every uplink

**The problem.** Viewers had a delay-based estimate and three patches on it: a loss override, an undo for hiccups, and a re-probe with an
idle drift ([entry 11](11-uplink.md)). Relays had a second controller ([entry 61](61-relays.md)), and the origin had none. The estimate
went by the *shortest* queue that any child reported, so one child that had joined during a queue hid it.

## The design

- **Each path gives a delivery rate** (`congestion/path.rs`): all bytes sent between two reports, over that time plus the growth of the
  queue, less the path's loss. A path's error in base delay cancels out.
- **Paths are coupled by vote** (`vote.rs`, after RFC 8382 and 8699), one for each IP prefix. What two thirds see is our own line.
- **Congested, the estimate is that rate,** and the pace is below it, so a viewer yields to TCP as LEDBAT does. Otherwise the rate
  is a lower bound, as in BBR. While the queue is empty, an old cut is taken back ever faster, as in H-TCP.
- **Servers use the same code** with a quorum, a longer queue and a second's patience. The origin never goes below three streams.

A hiccup needs no rule: the held packets arrive at the old rate, and that is a sample like any other.

## Against the old one

The old one is the parent of `0b76df1`. Slow lines are left out of `served`. Each pair is old, then new.

| Scenarios | `served` | `on_time` | Wire cost | Queue p99, ms | TCP's share up |
|---|---|---|---|---|---|
| 12 freshly drawn | 0.9976, 0.9970 | 0.9998, 0.9997 | 1.25, 1.25 | 124, 86 | |
| 20 freshly drawn, rough | 0.932, 0.930 | 0.970, 0.969 | 1.45, 1.38 | 292, 263 | 0.67, 0.72 |
| The worst of those: 500 kbit/s, short queues, much TCP | 0.843, 0.805 | 0.937, 0.909 | 2.08, 1.69 | 234, 253 | 0.38, 0.45 |
| A full swarm and a hiccup of 1.5 s | 0.597, 0.614 | 0.9960, 0.9995 | 1.30, 1.26 | 200, 132 | |
| A true gigabit relay | 1.000, 1.000 | 1.000, 1.000 | 1.21, 1.21 | 106, 89 | |
| A relay that claims ten times its link | 0.686, 0.682 | 1.000, 1.000 | 1.23, 1.23 | 128, 110 | |
| `collapse.toml` ¹ | 0.780, 0.849 | 0.848, 0.858 | 1.42, 1.26 | 304, 191 | |
| `tight.toml` ¹ | 0.979, 0.982 | 0.9998, 0.9999 | 1.26, 1.25 | 169, 134 | |
| `tab-storm.toml` ¹ | 0.514, 0.523 | 0.9957, 0.9997 | 1.81, 1.53 | 298, 123 | |
| `tab-blackout.toml` ¹ | 0.944, 0.940 | 0.979, 0.979 | 1.47, 1.47 | 164, 119 | |

¹ One seed, on an earlier core and with a queue target of 20 ms.

**On drawn scenarios it serves no more viewers,** although the first draft did on the core of its day. We keep it for shorter queues, less
waste, a better hiccup and collapse, and half the mechanisms. The pair also differ in the downlink's last changes. It claims less
upload that is not there, so where upload is short, more viewers are shed (1,043 against 879 in `collapse.toml`). Where households
upload much, it yields more, and `served` can fall.

**On kernel-shaped lines** of 10 Mbit/s down and 5 up, a transfer keeps this share of what it gets alone. The viewer played everything.

| Queue | CUBIC up | CUBIC down | BBR up | BBR down |
|---|---|---|---|---|
| 400 ms | 0.94, 0.91 | 0.75, 0.74 | 0.75, 0.91 | 0.76, 0.76 |
| 20 ms | 0.54, 0.61 | 0.77, 0.75 | 0.81, 0.82 | 0.77, 0.77 |

An origin with `--cap 100Mbit` on a 20 Mbit/s line settles at 19 to 21 within three seconds, and its queue drops 1 to 2% of packets. But
it has by then admitted too many, and with 14 viewers who upload nothing, most played little in the next half minute.

## What we tried

Means of 12 small scenarios and two seeds, on the first draft. The old estimator had `served` 0.885 and wire cost 1.43.

| Variant | `served` | Wire cost |
|---|---|---|
| A windowed maximum over 150 ms | 0.904 | 1.36 |
| Over 300 ms | 0.903 | 1.37 |
| No window | 0.902 | 1.36 |
| Updated each tick, and not on each report | 0.902 | 1.36 |
| Queue target of 12 ms, or 35 (it was 20) | 0.902, 0.901 | 1.36, 1.38 |
| The median path's queue | 0.903 | 1.36 |
| No cut taken back without proof | 0.897 | 1.36 |
| No second probe after a vague one | 0.901 | 1.36 |

- **We expected the windowed maximum to matter. It does not:** the quantile over paths already is one. It also made a real drop slower to follow.
- **A hiccup first raised the estimate by 75%.** Held packets arrive together. A sample may now exceed its sending rate only up to the highest estimate so far.
- **A queue of 20 ms hid below the target.** At 15 ms, CUBIC kept 0.47, because we took cuts back while it held the queue at 12 to 16.
  Nothing in the simulator showed this.
- **Cuts were taken back in steps sized for the old rate.** When every uplink fell to 4%, that flooded what was left: with an edge, `served`
  was 0.585 against the old estimator's 0.613. Steps now scale with the geometric mean of the old rate and the new, which gives 0.607.
  It cost 0.012 in a small `collapse.toml` and 0.006 over 14 runs that include it. The tables above are from before this change.
- **The origin first sat at 30% over its line,** dropping a quarter of its packets. It wanted a second of unbroken congestion, and a queue of
  80 ms that children who join during one cannot see.
- **The model of a browser's window stays.** Following each connection's own delay (`63b900f`) gave `served` 0.879 against 0.872 over six runs:
  better at 10% loss, worse at 5%. It still needs the model to start from, and adds four constants.
- **A vague probe is still repeated.** A viewer whose trains were all lost draws no children to learn from.

**Left.** The origin takes 10% loss as usual, since it receives no stream to measure. If all its paths lost over 19%, it would fall to
three streams. A viewer with one or two children cannot tell their queues from its own.

## The count

| | Mechanisms | Lines, without tests | Constants and tunables |
|---|---|---|---|
| Uplink, before | 6: delay estimate, loss override, hiccup undo, re-probe and drift, relay controller, browser's window | 490 | 30 |
| Uplink, after | 3: the estimator, a repeated probe, browser's window | 340, and 60 of tunables | 21, and 9 other values for servers |
| New: [downlink](89-downlink.md) and [processor](91-processor.md) | 3 | 445, and 50 of tunables | 26 |

Lines and constants leave out the browser's window, which is unchanged, and the probe, which grew by about 20 lines.
