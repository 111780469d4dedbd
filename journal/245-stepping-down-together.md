# 245. Stepping down together

**The problem.** Twelve of the soak's nineteen [misses of promise 3](241-the-soak-again.md) had a ladder, which should have saved them. Viewers did step down in time, and skipped all the same. All figures here are simulated.

We had blamed the time that the lower swarm takes to grow. Traces showed the harm in the *upper* one. A viewer that moved kept only 5% of its uplink there, as soon as the lower rendition began to arrive.
But it still needed the upper one until the next keyframe, and so did everyone else who was moving. Meanwhile those who had been carrying the lowest rendition dropped it to make their own move, just as the crowd came.

We tried each idea on the 156 swarms, among 6,000 of the soak, that have a ladder and a swinging 2 Mbit/s. `e6194e02` has most of them as tunables. Each row adds to the last row in bold above it.

| | Under 0.99 |
|---|---|
| As it was | 17 |
| **A rendition that a viewer carries is kept when it moves there** | 17 |
| **And it prefers that rendition** | 13 |
| Play may start from an older keyframe | 10, but a swarm with no ladder did worse |
| Step down sooner | 18 to 19 |
| Step down on seeing the scene's rate, before any backlog | No fewer than without |
| **The lower rendition is forwarded at once, and the upper is never abandoned** | 7 |
| The upper keeps 40% of the uplink | 4 |
| It keeps 80% | 2 |
| **It keeps all of it, and the two share one pacer** | 2 |

## The other family said no

That looked like two rules deleted for a gain. But `slump`, in which most uplinks fall to a quarter, then held 83 runs of 90 where it had held 88, and the worst played 91%.
There the upper rendition cannot be saved, and whatever is spent on it is lost. A viewer cannot tell the two cases apart when it sets out. It can a moment later, by whether it is still falling behind.

| The upper rendition is given up | The soak's 156: under 0.99 | The ten hardest slumps: under 0.99 |
|---|---|---|
| Never | 2 | 2 |
| At once | 7 | 0 |
| **When its backlog has grown by 1.5 s** | 3 | 0 |

## And so did softening

The test of [softening](242-softening.md) then failed. A viewer that keeps its whole uplink in both swarms is counted twice. That is harmless for a moment in a rescue, but under `soften` the lowest swarm admitted its queue on the promise,
fell behind, and the moves timed out. So the upper swarm keeps the uplink only while it is behind *and* has not been given up. And a lower rendition that is playing is never timed out, since it is only late and others depend on it already.

| Softening, 20 seeds | The crowd's least `served` | The least `on_time` |
|---|---|---|
| Before all this | 0.24 | 0.920 |
| The uplink moves unless the upper swarm may yet be saved | 0.51 | 0.990 |
| **And a step down that plays is finished** | 0.55 | 0.990 |

With that, which is `e2d6c728`, 3 of the 156 miss and none of the ten slumps. Most changes in the last two tables move a count by one or two, which is within chance.

**Left.** The worst of the 156 still plays 94%. In it some viewers take over 10 s to get the lower rendition flowing.
