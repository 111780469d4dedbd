# Rank feedback, and one loss detector

**The problem.** Repair was ten rules, each added when a scenario failed: four patiences for pushes, loss inferred from a later push, repair from
parts, blind requests with their own back-off, hedging, pushing again, and more. The round trip had four writers and no variance. The timer was set by
hand on some 30 lines, where one missed `min` was a silent stall.

**What it did not know** was how much each parent held, and, in one place, what was on its way.

## The design

- **Rank feedback** (`receive/ranks.rs`). Every coded packet carries its sender's rank, in four bits taken from the request id, so packets are no longer.
  A viewer that lacks what no parent is known to have lists its ranks in its reports, and parents answer with theirs.
- **One loss detector** (`receive/in_flight.rs`). Pushes and pulls are in flight alike. As in RFC 9002, a packet is lost when a later one has
  come and the reorder window has passed, or when its timer runs out. `RttEstimator` is the RFC's.
- **One formula** (`receive/repair.rs`): pull `missing − in flight + redundancy` from those with rank to offer.
- **A derived timer.** Handlers only record. Changing a generation clears its plan, and planning returns when to look again.
  In `flow.rs` a message now goes in, and then one flush plays, pulls, reports and forwards.

| | Before (`1c2e4ce`) | After |
|---|---|---|
| Mechanisms | 10 | 5: loss detection, ranks, choice of parent, redundancy, and order within a budget. Deferral moved to `pollution/` |
| Named constants | 16 | 13, all in `params/repair.rs` |
| Lines that decide repairs | 609 | 639 |
| Lines that set the timer | about 30 | 2 |

So it is fewer ideas, and no less code.

## Measured

All simulated. Means are geometric for times. *Studies* are eleven of `scenarios/studies/` and `club`, most cut to 300–1,100 viewers, on two seeds.
*Drawn* are numbers 301 to 312 of `draw-scenarios.py`, on one seed, which nothing had been tuned on.

| | | `served` | `on_time` | Join p50 / p99, s | Delay p50, s | `stalled` | Wasted | Wire cost |
|---|---|---|---|---|---|---|---|---|
| Studies | Old rules (`684a538`) | 0.937 | 0.987 | 2.26 / 8.3 | 2.40 | 0.034 | 5.1% | 1.358 |
| | Ranks, with no limit on parts | 0.917 | 0.971 | 2.23 / 8.6 | 2.28 | 0.053 | 6.7% | 1.412 |
| Studies, new sender | Old rules (`1d76e85`) | 0.925 | 0.987 | 2.33 / 8.5 | 2.56 | 0.029 | 5.4% | 1.368 |
| | **Ranks** | 0.932 | 0.988 | 2.23 / 8.8 | 2.56 | 0.025 | 5.2% | 1.364 |
| Drawn | Old rules (`1c2e4ce`) | 0.9954 | 0.9991 | 2.02 / 6.1 | 2.31 | 0.024 | 4.0% | 1.258 |
| | **Ranks** (`64d4028`) | 0.9955 | 0.9987 | 1.94 / 6.3 | 2.28 | 0.025 | 4.2% | 1.260 |

It is a tie, and we kept the one that can be explained. Nearly all of the studies' gain is `collapse` (0.77 to 0.85); in seven of the other ten `stalled` rose,
by up to 0.007. The gains of [entry 87](87-the-first-picture.md) came afterwards, from being able to read one generation's trace.

**The price** is processor: every packet has its generation planned again. Simulations of the same tree took 20 to 40% longer. Skipping the plan after an
expected packet won back about 5%, and needed a way to change a generation without clearing its plan, so we left it.

## Why the pure design lost

**Wrong guess: that the useless packets would be those from parents of low rank.** In `collapse`, `tight` and `tab-storm`, at most about 1% of packets pulled from parts were
not innovative, even from parents 8 or more below our own rank. A rank says that a parent has *something*, and that is nearly all that it needs to say.

The harm was the opposite. Pulls from parts always work, and go ahead of pushes. In a shortage every viewer used them on every generation, upload was spread
over generations that nobody finished, and `served` in `collapse` fell from 0.78 to 0.58. Ranks tell who *can* help, not what is *worth* finishing.

| Parts are used for (`collapse`, 2 seeds) | `served` |
|---|---|
| Anything | 0.58 |
| What is half here, or next to be played | 0.69 |
| About the old rules' cases | 0.81 |
| **Small repairs of what is half here, and anything next to be played** | 0.87 |

We first gave the credit for the last row to the order, which changed with it. Tested alone, newest first against oldest first was a tie
(0.718 and 0.724 there, later on), so the simpler stayed. Both are switches in `64d4028`, as are the next two rows.

| Also tried | Result |
|---|---|
| Parts while pushes are still coming, with a margin of 6 | `served` 0.887 against 0.899 without, over eight studies. Removed |
| Pushing a generation again when its pushes resume | No difference, even where the origin's children all crash. Removed |
| Hedging more pulls, or sooner | Delay within 0.02 s, and 0.2 to 0.4 points more waste |
| No hedging | Delay 0.07 s longer, waste 0.6 points less |
| Timeouts of RTT + 1 or 2 variations, not 4 | Delay 0.1 to 0.2 s better at 10% loss, but the slowest generations in tabs 0.5 s later. The RFC's stays |
| Push timeouts of 0.1–0.3 s, not 0.15–0.45 | No better, and 2 points more waste on slow streams |
| Push timeouts of 0.3–0.6 s | Tabs' `served` 0.68 against 0.74 |
