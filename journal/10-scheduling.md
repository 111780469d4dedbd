# Upload scheduling: standing pushes, a short hold, and pulls for the rest

**The problem.** Viewers bring about 1.66 times what they need, after loss and headers. A scheduler
that wastes a third of it has no margin, and one that is slow at each hop runs into the 8 s limit.

All figures are simulated, seed 1. `calm` and `storm` are in `scenarios/studies/`. The rivals are in
commit 0cbc504, chosen with `SWARMCAST_VARIANT` at compile time; the tables in entries 10 to 16
were measured there. Figures in the text are from the versions that they describe.

## Three schedules

- **Shipped.** A viewer leases lanes, about three from each of a dozen suppliers, who push unasked and
  recode from what they hold. It pulls what is neither here nor on its way.
- **`pull`.** Suppliers announce what they have verified, and children ask for whole generations.
- **`flood`.** Every supplier pushes until the child says stop.

| Scenario | Design | `served` | `on_time` | Join p99, s | Ready p50 / p99, s | Delay p50, s | Dependent / overshoot / late or unplayed | Wire cost | Queue p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| `calm` | shipped | 1.0000 | 1.0000 | 3.21 | 0.90 / 1.62 | 1.94 | 0.1 / 1.7 / 0.4% | 1.219 | 102 |
| `calm` | `pull` | 0.9999 | 1.0000 | 3.51 | 2.15 / 3.78 | 3.85 | 0.0 / 1.5 / 0.3% | 1.237 | 124 |
| `calm` | `flood` | 0.2065 | 0.7878 | never | 6.80 / never | 7.56 | 6.7 / 31.1 / 14.5% | 2.711 | 335 |
| `calm` | `no_hold` | 1.0000 | 1.0000 | 3.61 | 0.91 / 1.68 | 2.12 | 6.5 / 0.7 / 0.4% | 1.296 | 116 |
| `calm` | `short_generations` | 1.0000 | 1.0000 | 3.34 | 0.82 / 1.52 | 1.88 | 0.6 / 2.2 / 0.3% | 1.227 | 101 |
| `storm` | shipped | 0.9996 | 1.0000 | 5.98 | 1.06 / 1.82 | 2.21 | 0.2 / 1.7 / 0.6% | 1.223 | 109 |
| `storm` | `pull` | 0.9994 | 0.9999 | 4.19 | 2.74 / 4.50 | 4.70 | 0.0 / 1.5 / 0.4% | 1.237 | 131 |
| `storm` | `no_hold` | 0.9994 | 1.0000 | 6.09 | 1.01 / 1.83 | 2.34 | 6.5 / 0.7 / 0.6% | 1.299 | 124 |
| `storm` | `short_generations` | 1.0000 | 1.0000 | 5.54 | 0.99 / 1.71 | 2.13 | 0.7 / 2.2 / 0.5% | 1.232 | 107 |

Flooding fails as expected: what is in flight when the stop is sent uses up the margin. Pulling wastes
least, but each hop costs an announcement, a request and a whole generation's transfer, so it takes
over twice as long. It does have the quicker slowest joins in the storm, which we have not explained.
It stays as the fallback against polluters ([entry 16](16-pollution.md)).

## The hold: our first wrong guess

The first version sent its j-th packet as soon as it had rank j. We expected 2 to 5% of packets to be
dependent. It was 23% in `club.toml` and 26% in the rehearsal, and `served` was 0.41 and 0.24.

A packet recoded from one row is that row. So the few packets that left the origin first flooded the
mesh unchanged, and a viewer's dozen suppliers sent it much the same thing. The extra pulls then used
up the margin, and the swarm never recovered.

A generation's first packets now wait until others have come to mix with. On an early, harsher storm:

| Hold | 0 | 60 ms | 120 ms | 200 ms | 120 ms, and 8 lanes to each of the origin's children |
|---|---|---|---|---|---|
| Dependent | 30.8% | 7.7% | 2.2% | 1.5% | 0.9% |

Thicker leases at the origin and later repairs have since made the hold less vital: `no_hold` above
wastes 6.5% but no longer collapses.

The need also falls as the origin grows. The untuned version, which collapses behind 25 Mbit/s, has 0.2%
dependence in the full final. So an origin that can carry 100 streams says so in its manifests, and
the hold is cut to a third. With 70,000 viewers behind 300 Mbit/s:

| Hold, lanes to each of the origin's children | Ready p50 / p99 | Join p99 | Dependent |
|---|---|---|---|
| 100 ms, 8 | 1.07 / 1.89 s | 5.52 s | under 0.1% |
| 40 ms, 4 | 0.87 / 1.76 s | 5.23 s | 0.1% |
| none, 4 | 0.83 / 1.76 s | 5.58 s | 1.1% |

Behind an origin of only two streams, 1,000 viewers still see 9% dependence, and `served` is 0.995.

## Generation size

Halving generations to 75 ms (`short_generations`) is a little quicker, and wastes more: a spare packet
and a manifest are a larger share of each. More than 32 blocks was not built, since coefficients would
no longer fit one SIMD register and headers would grow by 3%. Slow streams keep full packets and wait
up to 300 ms for them, with fewer and quieter links (`cadence.rs`).

## What is wasted

In the rehearsal: overshoot 1.8%, dependence 0.1%, and 0.2% that came before the viewer's first
keyframe or too late. Overshoot is a choice. A viewer leases 32 lanes over the share that gets
through, which is 34 at 5% loss:

| Lanes | Wasted | Wire cost | Ready p50 / p99 | Delay p50 | Join p99 |
|---|---|---|---|---|---|
| 34 | 2.2% | 1.208 | 1.10 / 1.77 s | 2.00 s | 3.42 s |
| 33 | 1.0% | 1.195 | 1.25 / 1.90 s | 2.13 s | 3.69 s |

We kept 34, because joining and delay rank above waste. It is why wire cost stays just over 1.20.

## Repairs

- **They must not starve pushes.** At 300 kbit/s almost every pull is small enough to count as a
  repair. The origin served little else, its pushes expired, and `on_time` fell to 0.45. Repairs now
  go first only with the upload that is not leased.
- **After a mass failure nobody can verify**, so there is nobody to pull from. But each viewer lacks
  different packets, so it now pulls from its suppliers' partial generations. With 40% of viewers
  crashing at once, ready p99 fell from 3.2 to 2.2 s and stalls from 3.0% to 1.0%. At first this
  fired too soon on slow streams, and raised overshoot from 3% to 9%; its timer now scales with them.
  [Gleaning](18-gleaning.md) later took its place.
