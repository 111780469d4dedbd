# The first picture has the earliest deadline

**The problem.** The rehearsal's slowest 1% waited 3.1 s, and we wanted 2.5. [Entry 12](12-join-storm.md) blamed the storm's first seconds. We logged every step of
2,900 joins, and each pull for the slow ones. All figures here are simulated.

Of 227 joins over 2.5 s, 171 were in the first six seconds. But so were 2.5% of all later ones, and over the whole storm those are the larger number.

## Later joins: a priority inversion

The generation that a newcomer starts from is *backlog*, and backlog came last. Its pull budget went on live generations, which it would not play for seconds.
One viewer had a dozen parents holding its keyframe for a second before it asked any of them. Then a parent took the pull for a late repair, which it cuts to 12 packets,
so 33 took three round trips. And a quarter of whole-generation pulls lose more than their two spare packets, which is a fourth.

- The next three generations to be played go first, backlog or not, and until play starts they do not wait for the budget, unless the downlink is known to be full.
- They ask for two standard deviations more than the likely loss. That is about nine packets a join.
- A parent serves a large late pull whole if it can do so at once.

Together with starting at once (below), slow joins after the first seconds fell from 2.5% to 0.2%.

## The first seconds: work for nobody

These viewers wait for the next keyframe, since few hold the last. Meanwhile they pulled whole generations that they would never play, "for the children's sake",
and the children were waiting for the same keyframe. Now what will not be played gets small repairs only.

| The storm's first 10 s, 3 seeds | Joins over 2.5 s | Wasted |
|---|---|---|
| With the rules above, starting on 2 generations and not 3 | 103 | 5.7% |
| **No large pulls before the start** | 67 | 4.3% |
| No pulls at all before the start | 76 | 4.3% |
| Giving those generations up | 77 | 4.7% |
| No large pulls, and starting on 1 generation | 45 | 4.6% |

The last row stalls a third more, and a keyframe seldom fits in one generation, so we left it.

Two smaller changes are in playout. A keyframe from after the viewer asked is always preferred to an earlier one. And the first picture is played as soon as it is ready,
after which the delay grows to its target; before, a viewer sat on it for up to 0.7 s. That is a trade: for two seconds or so the player is fed up to a quarter slower than real time.
The lab's `stalled` did not rise, but we did not look at a real screen for it.

**What failed.** Splitting large pulls over parents, 12 packets each, made the median join 0.09 s slower, probably because one of three requests is lost more often than one of one.
A larger budget alone changed nothing. Using the scarce earlier keyframe more boldly made the slowest joins slower, as entry 12 had found.

## Lanes, and the wire cost that we missed

The whole rehearsal:

| | Seed | Join p50 / p99, s | Delay p50, s | Wasted | Wire cost |
|---|---|---|---|---|---|
| As it was (`7020bd0`) | 1 | 1.20 / 3.13 | 1.74 | 2.7% | 1.212 |
| The rules above, 34 lanes | 1 | 1.00 / 2.58 | 1.62 | 3.0% | 1.221 |
| 33 lanes, hedging only single packets | 1, 2 | 1.01 / 2.47, 2.33 | 1.79, 1.78 | 1.7% | 1.207 |
| **33 lanes** (`449f466`) | 1, 2, 3 | 1.01 / 2.51, 2.35, 2.64 | 1.75 | 2.1% | 1.210 |

`served` is 1.0000 in all. So the slowest 1% wait 2.5 s on average, but not on every seed.

On twelve drawn scenarios (301 to 312), with [entry 88](88-parents.md)'s changes too, and hedging only single packets:

| | `served` | Join p50 / p99, s | Delay p50, s | Wasted | Wire cost |
|---|---|---|---|---|---|
| Before (`1a4f317`) | 0.9962 | 1.96 / 6.3 | 2.31 | 4.2% | 1.259 |
| Lanes rounded as before | 0.9972 | 1.69 / 5.3 | 2.15 | 3.3% | 1.255 |
| **0.6 of a lane fewer** | 0.9973 | 1.70 / 5.1 | 2.21 | 2.7% | 1.249 |

[Entry 24](24-the-slow-tail.md) kept 34 lanes because delay ranks above waste. But the slowest joins and `served` rank above delay, and both gain from the 3% of upload that 33 free:
in `tight`, `served` went from 0.975 to 0.980 on three seeds.

**A wire cost of 1.20 was not reached.** Loss and headers alone make 1.147. Reports and manifests add about 1.2% each by our arithmetic, and overshoot 1.9%. With no hedging at all
a shorter rehearsal saved 0.006, for 0.07 s of delay. What is left to try is routine reports half as often, and one copy of each manifest.

**Not explained.** In `short.toml`, `on_time` was 0.9990 at `1a4f317`, 0.9968 with these rules and single-packet hedges, and 0.992 at `449f466`, on one seed each. Renditions
and the uplink estimate changed between those runs too, and we did not separate the causes. Its slowest joins went from 13.5 s to 5.4 and 6.7 s.
