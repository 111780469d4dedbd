# What does not pay: less than we hoped

**The problem.** The core had grown to 32,045 lines and 283 tunables, and each rule had won only against the code of its day. We meant to switch each off in turn, delete
those that no longer mattered, and so reach 26,000 lines and 150 tunables. We deleted six rules and derived ten tunables. That is 80 lines and 14 tunables.

All figures are simulated. Changes in `served` and `on_time` are in percentage points, and ± is a standard error. [Entry 231](231-each-rule-switched-off.md) has every rule.

## How it was measured

One program, at `477948f5`, had a switch for each of 179 rules, and said which of them had applied in a run. The switches were never merged.

- **Noise.** Changing one timer by 10 µs moves a run's `served` by 0.12 in an everyday broadcast, by 1.1 in a given scenario cut to 300 viewers, and by 4 in the `few` scenarios.
  Those are standard deviations. So ten seeds can show only a large effect.
- **Alone.** Each rule was switched off in about 10 to 50 runs of the scenarios and families that it was made for: 3,762 runs.
- **In halves.** About ninety rules showed nothing that way. Each scenario was run twice, once with a random half of such rules off and once with the other half, and the differences
  were fitted by least squares. Every run then tests every rule. This took 3,049 pairs: of the given scenarios and everyday families, of data channels, of ladders, and of storms.
- **Together.** The rules that still showed nothing were deleted, and the result was compared with the core before, on fresh seeds.

## Most rules that look idle are not

Small cuts hide what a rule is for. These four showed nothing at first, or seemed to do harm. Each figure is a mean of two or three seeds.

| Rule | Where it matters | With | Without |
|---|---|---|---|
| Verify-first mode | `club`, with 5% who pollute deniably: `served` | 0.999 | 0.07 |
| Helping | `thin-ladder` at full size: `served` | 0.998 | 0.78 |
| A fair share for each generation | `attacked-storm` at full size: `served` | 0.996 | 0.89 |
| The circuit breaker | A cut of `lines`: overrun | 0.5 | 4.5 |

In each case the journal had said where to look. We would have deleted them without it.

**Wrong guess: that rules which change nothing one by one change nothing together.** We deleted 21, and put 15 back.

| With most of them gone | Before | After | What we found |
|---|---|---|---|
| `slow-tabs`, cut, 10 seeds: `on_time` | 0.999 | 0.977 | Calling off overdue pushes is worth 2.4 ± 0.6 there. A mean over many scenarios had hidden it |
| `few-swinging`, 40 seeds: `on_time` | 0.990 | 0.977 | Perhaps seeding that falls slowly, and a new stream's higher price. Neither is proved |
| `attacked-storm`, 3 seeds: `served` | 0.997 | 0.983 | No one rule, for sure. We put back the likeliest |
| Thirty browsers on data channels, 360 seeds: runs under 0.99 | 36 | 101 | The longer preroll accounts for part. The rest went with a weak uplink's reserve and the discount for loss |

The last row had looked like a gain: `served` rose from 0.62 to 0.68, because more were let in than could be fed. A rule that guards promise 3 shows in the share of runs that miss it, not in a mean.

Three more went back because tests of marginal downlinks failed without them, and we would not change a test to allow a deletion.

## What went

| Rule | Without it |
|---|---|
| A newcomer held its offer of room back until it had three or six lanes | Storms of 2,000 serve 0.37 ± 0.10 more, and their slowest joins are 0.5 s sooner |
| A cap on a pull's timeout, by the quickest parent | +0.02 in the given scenarios, +0.41 in small swarms |
| A vacant slot at the origin was kept for a strong viewer | -0.05 in the given scenarios, +0.09 in storms |
| The origin's essential lanes were charged less | Within 0.05 in four sets of runs. It was put back: with real video and a cap of twice the stream, the only viewer got 29 lanes and did not start |
| Fewer cones were named to a viewer with IPv6 and an untested NAT | Within 0.01 |
| Handshakes were ended on finding a symmetric NAT | Within 0.02 |

Ten tunables only repeated another number, or were never turned. All of that together, against `01ea37f8`:

| | Seeds | `served` before | After | Runs under 0.99, before | After |
|---|---|---|---|---|---|
| 31 everyday families, up to 200 viewers | 114 in all | 0.9990 | 0.9990 | 4 | 5 |
| `few` | 120 | 0.743 | 0.741 | 0 | 0 |
| `few`, on data channels | 240 | 0.343 | 0.343 | 17 | 20 |
| `few-holes` | 120 | 0.826 | 0.827 | 1 | 2 |
| `few-swinging` | 24 | 0.457 | 0.448 | 0 | 0 |
| Thirty browsers on data channels | 600 | 0.596 | 0.597 | 45 | 39 |
| `slow-tabs`, cut to 300 | 24 | 0.922 | 0.936 | 6 | 8 |

A run is under 0.99 by `on_time`, or in an everyday family by `served` too. The fall in `few-swinging` is 0.9 ± 0.4.
On a slightly earlier core, with a few more rules gone, cuts to 1,000 viewers of `rehearsal`, `tabs`, `hostile`, `liars` and `world-ladder` changed by 0.03 or less, on one or two seeds.

## What is left

Nothing here ran more than 2,150 viewers, or on a real network. So the rules for large crowds and real links were kept on the word of their entries, and 19 others are kept only because we could not tell.

The rules are small: the largest set that we tried to delete came to about 200 lines. The core's size is in its features, which are the edge, renditions, a standby, tickets, browsers and the dashboard.
To be 6,000 lines smaller it would have to do less.
