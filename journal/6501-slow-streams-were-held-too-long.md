# 6501. Slow streams were held too long

**The problem.** At 250 kbit/s the final had a `wire_cost` of 1.6 and a delay of 4.4 s, against 1.27 and 2.4 at 500. [Two runs](5500-the-final-at-full-size.md) left that untraced.
Then [10,000 apps](6500-dealing-viewers-to-machines.md) on idle machines served only 0.84, with 1,800 queued. I first suspected the three browsers among them. The simulator had the fault with none, and 14% of its packets came after their generation was whole.

**The cause.** A parent holds its first pushes until it has more to mix, and [a controller](107-a-small-origin.md) sets the hold so that 1% of packets are dependent. A generation of this stream has 8 blocks, and over 2% were dependent at any hold.
So every hold stayed at its longest, 0.6 s. Children gave those pushes up and pulled, and then got both.

## Options

Simulated: 1,000 apps with the final's uplinks, loss and churn, behind six streams. One run each. Starred rows had 1,500 apps, and start from 1.669 and 4.30 s.

| At 250 kbit/s | `wire_cost` | Delay p50, s | Dependent | Overshoot |
|---|---|---|---|---|
| As it was; seeds 1 and 2 | 1.688, 1.712 | 3.95, 4.15 | 2.5%, 3.1% | 13.7%, 13.7% |
| **A target of 4%** | 1.532, 1.542 | 3.15, 3.25 | 2.9%, 3.1% | 7.6%, 7.9% |
| 7% on seed 1, and 8% on seed 2 | 1.502, **1.689** | 2.99, 3.49 | 2.9%, 8.8% | 6.7%, 7.1% |
| 15% | 1.538 | 3.10 | 5.0% | 6.3% |
| 4%, and twice the wait for a push | 1.502 | 3.10 | 3.4% | 6.4% |
| 4%, and twelve parents, not eight | 1.525 | 2.85 | 2.8% | 7.7% |
| Holds not doubled for a slow stream | 1.572 | 3.18 | 3.0% | 9.5% |
| Generations of 540 ms, not 300. It stalled 15% of the time | 1.487 | 3.34 | 1.2% | 7.7% |
| Pushing from rank 5, not 10* | 1.673 | 4.16 | 2.9% | 13.7% |
| No hedged pulls* | 1.629 | 4.15 | 2.4% | 12.3% |

The target now rises as the stream slows, from 1% at 1 Mbit/s to 4% at 250 kbit/s. A higher one was better on one seed, and let dependence run away on the other.
A longer wait for pushes gained a little here, but its one run at 500 kbit/s, with a target of 5%, served 0.983.

## What it gains by itself

| Simulated | `served` | `wire_cost` | Delay p50, s |
|---|---|---|---|
| The final's first 150 s, with 10,000 at 250 kbit/s | 0.981 to 0.999 | 1.69 to 1.51 | 4.64 to 3.28 |
| 1,000 at 500 kbit/s | Over 0.999 | 1.36 to 1.33 | 2.58 to 2.50 |

## A first version began too early

It rose from 1.5 Mbit/s, and reached 4% at 375 kbit/s. That gained nothing for 600 apps at 1 Mbit/s, and a little more at 500 kbit/s: 2.33 s. The nine everyday families of `make paired` passed with it, and the other sets were not run.
But two tests of six viewers at 900 kbit/s failed, so I drew each 16 times.

| Target at 900 kbit/s | Draws in which a frozen viewer held over 8 generations | Mean loss of 17 wakings on a slow line, s | Draws that stepped down too far |
|---|---|---|---|
| 1%, as it was | 0 | 1.1 | 3 |
| 1.7% | At least 8 | 4.4 | 2 |
| **1.1%** | 0 | 1.8 | 4 |

So the first version did harm to a small swarm. The test of waking passes on its own draw, but on only about a third of the others, with or without this change.

A third test failed on most draws with any target. A strong viewer in the lowest rendition could never step up again while one other viewer helped there.
The tracker states a supply less a margin against losing its strongest, and the viewer took its whole upload off that again. It now allows for its part of that margin, and the test passes on 16 draws of 16.

**What stands in the way.** Overshoot is still 8%. With 8 blocks, a parent owes a child about one packet of each generation, so no later one shows that it was lost, and only a timer can.
