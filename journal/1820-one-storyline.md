# 1820. One storyline for every reader of several runs

**The problem.** Leases took the order of epochs for the order of time. The outside check of 0.5.0 showed three ways in which that fails: [1822](1822-a-cut-ended-the-replay.md), [1823](1823-a-dead-rendition-ended-the-replay.md) and [1824](1824-two-encoders-played-twice.md).

| Design | Judgement |
|---|---|
| Order and cut by date | Not built. Two machines share no clock ([1501](1501-joining-two-runs-by-their-pictures.md)). |
| Keep a rule for each kind of joint | Not built. There were four, and each assumed that the highest epoch is the newest. |
| **Place runs by a shared keyframe, or else by the signed tie and lag, and fill each run's holes from the next** | One function serves for renditions and for runs. No format changes. |

Runs that do not overlap are chapters, in the order of their epochs, and never cut each other. The window is measured by the same positions, so a clock that is an hour out does not empty it.

**A wrong guess.** We took a tie to place a run well enough. The seeded model in `log/archive/storyline_tests.rs` lost a group at seed 44: a signed lag is never negative, so a feed that leads seemed to overlap the run before.
With one encoder and no shared keyframe there is no overlap, so such a run is now moved to where the other stops.
We also kept each run after all earlier ones of its origin, so that lags would not add up. Seed 111 then repeated 0.6 s, so a run is placed only by the one that it is tied to.

**The cost.** With two encoders a joint skips what is in doubt, as it does live: 1.7 s in `replay_repeats_what_parted_origins_both_sent.py`, and up to the bound on an unmeasured lag. The logs keep both sides.
Overlapping runs with neither a tie nor a shared keyframe are still both played.
