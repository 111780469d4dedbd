# A steady price, and a reserve for busy scenes

**The problem.** Every uplink is counted in lanes, and a lane was priced at the last 8 s of video. So every capacity in the swarm swung with the picture: parents took lanes back in
a busy scene, just when they were needed, and let in too many in a quiet one. `few-swinging.toml` broke promise 3 in 13 runs of 48, and served 0.47.

All figures here are simulated, on that scenario: 90 browsers that are short of upload, with a swing of 0.3.

## Where the price comes from

The origin signs a *contract* rate in each keyframe's manifest, and everyone prices lanes by it. The rivals are in `f36c1329`.

| Price | Runs under 0.99 |
|---|---|
| The declared rate times 1.25, always | 4 of 28 |
| The input's own mean and deviation, with nothing declared | 14 of 32 |
| **The declared rate, raised as far as the input strays from it, up to 1.25** | 6 of 40 |

The fixed multiple is no worse here, but takes a fifth from every stream of constant rate. The input's own history is poor in the first half minute, which is when a rush comes. It
remains for a broadcaster who declares nothing, and [most declare without knowing it](178-where-the-declared-rate-comes-from.md).

## A higher price is not safer

The runs that still missed had scenes of twice the mean, for ten seconds. We expected a higher price to cure them. It made them far worse.

| About 100 seeds each | Runs under 0.99 | `served` |
|---|---|---|
| Headroom up to 25% (60 seeds) | 8% | 0.65 |
| Up to 45% | 27% | 0.50 |
| Up to 60% | 31% | 0.45 |
| 25%, and a safety margin of 1.5 for 0.6 | 1% | 0.53 |
| 25%, and admission keeps up to 20% more spare | 0% | 0.49 |
| **25%, and admission keeps up to 12% more spare** | 1 to 3% | 0.56 to 0.58 |

A price that can rise further shrinks every uplink when it does, and the swarm then sheds viewers whom it was feeding. So the price stays low and still, and the rest of the
allowance goes where it harms nobody who is watching: into admission. The wider safety margin works too, but it lowers `few.toml`, whose rate is constant, from 0.80 to under 0.55.

The reserve follows only evidence that the input *exceeds* its rate. When it also counted an input that stayed below it, a swarm with room for everyone served 0.87.

## What shipped

A quarter of headroom proved too dear for native viewers, who ride out a busy scene: latecomers queued in swarms that had room for them. So the price is now within **5%** of the declared rate,
and admission does the rest, on two kinds of evidence.

- **What is feared.** The step in size between neighbouring keyframe intervals shows a swing within seconds. Beyond 11.5%, three times that is kept spare, for the share of the audience that is in browsers.
- **What has been seen.** That step is small for a stream that is quiet for ten seconds and then busy for twenty. In the audit, on real programs, a crowd that came in a quiet passage then
  cost those already watching 13%. We had removed the native viewers' reserve on the strength of simulations alone, and their streams have no such plateaus. Now the busiest long passage is remembered, and
  whatever it exceeds the price by is kept spare for everyone.

| The most that is kept spare, 72 seeds | Runs under 0.99 | `served` |
|---|---|---|
| 15% | 9 | 0.63 |
| 25% | 2 | 0.54 |
| **30%** (other seeds) | 2 of 197 | 0.52 |
| 50% | 1 | 0.45 |

**What is left.** Every row buys `on_time` with `served`, as in [journal 109](109-admitting-for-the-peak.md). A ladder or a constant rate avoids the trade.
[Journal 240](240-room-for-a-busy-scene.md) deals with a stream's *first* long busy passage.
