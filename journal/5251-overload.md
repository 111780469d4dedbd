# 5251. Overload

**The problem.** When a machine of packed viewers ran short of processor, handshakes took 40% of it, and the crowd did not recover while it lasted.

## Who does that

A starved viewer calls 1.5 to 2 parents a second, where a healthy one calls about a quarter of one. That is under 0.1% of a core, so an app with a processor of its own cannot overload itself this way (argued).
A server answers at most 2,048 handshakes a second, and a viewer 128, as before. Only a machine that many viewers share is at risk.

## A cheaper handshake

| µs | Own public key | Shared secret | A handshake, both ends |
|---|---|---|---|
| `curve25519-dalek`, as `snow` used it | 23 | 79 | 3 × 23 + 4 × 79 = 385 |
| The same, by way of Edwards points | 23 | 63 | |
| **`graviola`,** and not deriving our own key again for each caller | 12 | 42 | 2 × 12 + 4 × 42 = 192 |

`ring` was passed over, since it takes no secret that it has not drawn itself. Processors other than recent x86-64 keep the first.

## Does it pass?

1,000 packed viewers at 250 kbit/s used half of two cores. From second 30 to 50, two or four busy loops shared each core. Three runs each. `served` is of the whole 78 s.

| | Loops | `served` | Last bad second | Calls, thousands (25 with no loops) |
|---|---|---|---|---|
| Before | 2 | 0.53, 0.58, 0.63 | 69, 55, 51 | |
| | 4 | 0.58, 0.62, 0.62 | 55, 51, 51 | |
| **Cheaper handshakes, and [a tick of 16 ms](5252-an-apps-tick.md)** | 2 | 0.63, 0.68, 0.70 | 51, 51, 55 | 58, 57, 54 |
| | 4 | 0.57, 0.62, 0.63 | 55, 51, 53 | 54, 58, 58 |
| Also told of arrivals up to 1 s back, and not 32 ms | 2 | 0.65, 0.71, 0.64 | 53, 53, 53 | 56, 52, 57 |
| | 4 | 0.61, 0.63, 0.59 | 53, 51, 55 | 54, 57, 61 |
| Also keeping its parents while behind | 4 | 0.63, 0.64, 0.58 | 51, 51, 55 | 46, 58, 65 |
| Also calling one at a time while behind | 2 | 0.63, 0.63, 0.68 | 57, 55, 53 | 47, 47, 43 |
| | 4 | 0.63, 0.62, 0.62 | 53, 53, 53 | 42, 45, 45 |

As shipped, it was over within 5 s of the shortage, in all six runs. **But while the shortage lasts, next to nobody is served.**

**Wrong guesses.** I took the cause to be that a late read looks like a queue at every parent, and then that it was the calls. Mending either changed `served` by no more than noise.

**A ration of calls lost,** and was committed and reverted as "Keep an overload from feeding itself". A viewer whose batches waited over 50 ms kept its parents, and made eight calls and then one in 2 s.

| On a busy machine | Without | With |
|---|---|---|
| 400 on one core, halved for 20 s: `served` | 0.60, 0.57 | 0.37, 0.41, and still bad at the end |
| A third of 450 given a ninth of a core for 25 s | 0.59 | 0.65 |

## What stands in the way

The work of a swarm does not shrink when it is late: each viewer still takes and passes on the whole stream. So when there is too little processor for all, all fall behind together.
To serve some, others would have to give up their places, as they do when upload is short. That was not built.
