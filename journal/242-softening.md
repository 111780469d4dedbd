# Softening that softened nobody

**The problem.** An auditor noticed that `--when-full soften` was the one claim with no test of its behaviour. We wrote one. On an edge it worked: a crowd of offices was served 0.96, for 0.36 when it queued.
In a swarm it did nothing.

The tracker asked for softening by showing the higher renditions as overloaded, which needed no change to the protocol. But an overload moves only those who take more than they give, and it stops the
others from helping a lower rendition. So the viewers who had something to spare stayed where they were, and gave less.

Now the origin signs the broadcaster's choice into each keyframe. While the lowest rendition has a queue, viewers whose uplinks could feed some of it move there. The tracker's pretence is gone.

Simulated, 12 seeds. 40 viewers with 2.5 to 6 Mbit/s of upload are joined by a crowd. Each cell is the crowd's `served`, and the quality left to the 40.

| The crowd | Queue | Soften, as at `a727a881` | With no limit on the pace | At most one in twenty moves at each review |
|---|---|---|---|---|
| 120 with 300 to 500 kbit/s | 0.24, 1.00 | 0.25, 0.95 | 0.81, 0.81 | 0.73, 0.84 |
| 160 who upload nothing | 0.19, 1.00 | 0.18, 0.94 | 0.71, 0.74 | 0.61, 0.79 |

What shipped is between the last two, at one in ten. The limit is for a harder case, in which the 40 can barely carry the top rendition and the crowd has under 300 kbit/s. With none, the 40 played
about 97% on time while their swarm emptied. With it they play 98.6%, and the crowd that gets in 90%. **So softening can cost promise 3 where upload is that short,** as well as the quality that it is meant to.
