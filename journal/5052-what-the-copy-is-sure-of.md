# 5052. What the copy is sure of

**The problem.** The copy had up to a third of the cap ahead of viewers. It asked for a busy scene's rate, and for half as much again once it lagged. With 14 Mbit/s for a stream of 2.3, an app that only the origin can feed lost 1 to 3% of its frames.

Each row is that app's `on_time` in `overbooked_origin_starves_dependants.toml`, on seeds 1 to 4. The limit is 0.99.

| The copy goes ahead of viewers for | Worst | Best |
|---|---|---|
| All that it asks, up to a third of the cap | 0.974 | 0.987 |
| All that the swarms' essential seeding leaves | 0.964 | 0.994 |
| Nothing: it waits for what viewers claim as vital, too | 1 | 1 |
| The same, but only in a busy scene | 1 | 1 |
| Its usual rate, less what a scene adds to viewers' needs | 1 | 1 |
| **Its usual rate** | 1 | 1 |

The last was chosen. If it is sure of nothing, the tracker offers its room to newcomers, whose needs then come first. So a crowded origin would have no copy, which is how [the first form](4550-the-link-between-two-origins.md) failed.

So a pair still has 1.2 copies less of its cap for viewers than a lone origin. In a scene that fills the cap the standby's log falls behind, and a takeover then signs more again.
