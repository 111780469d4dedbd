# The slowest repair sets the delay

**The problem.** In the final, half of all generations were ready in 0.8 s, and yet the median delay was 1.7 s. A viewer plays
just behind the slowest of its last fifty or so, so only the tail counts. We had assumed that the tail was the keyframe's burst.

We timed 55,000 generations in a small final, of 11,600 viewers. All figures here are simulated.

| Median age, in ms, at | First packet | Last push | First pull | Ready | Pulls placed | Pushes written off |
|---|---|---|---|---|---|---|
| All generations | 438 | 744 | 884 | 815 | 0.55 | 15% |
| The slowest 3% | 572 | 876 | 996 | 1,493 | 2.65 | 66% |

The burst adds 0.2 s at most. The rest is a chain of waits: for a push whose last packet was lost, then for a supplier
to finish the generation and say so, then for a pull, of which one in ten is lost, and then for another.

## What was tried

The rivals are constants in `17953d5`. With 3,900 viewers behind a broad origin, seed 1:

| | Ready p99, s | Delay p50, s | Overshoot |
|---|---|---|---|
| As it was | 1.45 | 1.79 | 1.7% |
| An answered pull does not renew the patience with pushes | 1.42 | 1.75 | 1.7% |
| **A later push ends a supplier's debt** | 1.35 | 1.69 | 1.8% |
| The same, only if it had begun to pay | 1.38 | 1.71 | 1.7% |
| A patience of 120 ms, not 200 | 1.38 | 1.72 | 1.8% |
| **After a failed pull, ask two suppliers** | 1.42 | 1.73 | 1.9% |
| Ask two for any generation older than usual | 1.36 | 1.66 | 2.4% |
| Generations of 100 ms | 1.38 | 1.74 | 2.0% |

A repair need not come from a supplier that has the whole generation: any part most likely holds something new. That
lets a viewer ask sooner, and ask the nearest. It gained only 0.02 s behind a broad origin, where holders come quickly, and we nearly dropped it.
The 31 first drawn scenarios, most with small origins, said otherwise. Their means:

| | `served` | Join p50, s | Ready p50 / p99, s | Delay p50, s | Wasted |
|---|---|---|---|---|---|
| As it was | 0.9943 | 2.35 | 1.35 / 2.72 | 2.86 | 3.9% |
| The second and third rows above | 0.9945 | 2.35 | 1.33 / 2.65 | 2.80 | 3.9% |
| **And repairs from parts** | 0.9948 | 2.25 | 1.25 / 2.56 | 2.69 | 4.0% |
| And asking twice, with less patience, whenever it is late | 0.9934 | 2.33 | 1.35 / 2.55 | 2.72 | 4.6% |

Asking twice by age loses there, because in a strained swarm everything is late. We ask twice only after a failure, and only of
a supplier with room. In the rehearsal:

| | Join p99, s | Delay p50, s | Wasted | Wire cost |
|---|---|---|---|---|
| As it was (`91d4087`) | 3.12 | 1.94 | 2.3% | 1.208 |
| Inferred losses, and repairs from parts | 3.02 | 1.78 | 2.5% | 1.210 |
| **And asking twice after a failure** | 3.11 | 1.71 | 2.7% | 1.212 |
| The same with 33 lanes | 3.14 | 1.78 | 1.6% | 1.200 |
| As shipped (`e73bc4d`) | 3.13 | 1.74 | 2.7% | 1.212 |

In the final, the median delay fell from 1.67 to 1.46 s, and waste rose from 2.2 to 2.5%.

The 33 lanes are tempting: less delay than we began with, and a third less waste. But in the small final they cost 0.09 s of delay and 0.15 s
of median readiness, and delay ranks above waste.

We also tried simply playing closer to the edge, on the same 31 scenarios. It only trades delay for stalls, so we left it:

| | Delay p50, s | `stalled` |
|---|---|---|
| As it was | 2.81 | 0.036 |
| No margin for widely spread ages | 2.64 | 0.039 |
| Half that margin, and a memory of 3 s for 5 | 2.73 | 0.041 |
| The delay shrinks by 6% of the time, not 4% | 2.77 | 0.039 |

**Wrong guess:** that repairs from parts would let pollution in. In 22 polluted runs `served` was 0.9943 before and 0.9941 after,
and refusing parts after a bad hash gave 0.9932.

**The price** is waste: 0.4 points at 2 Mbit/s, and 1.8 at 300 kbit/s, where one spare packet is a tenth of a generation.
