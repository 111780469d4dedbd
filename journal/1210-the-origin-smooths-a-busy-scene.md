# 1210. The origin smooths a busy scene

**The problem.** What a full swarm cannot carry has to wait somewhere. It waited in viewers' queues, where pushes expire and are pulled again, and some viewers fall behind much faster than others.
The tracker had to [forecast those arrears](503-a-scene-that-buffers-absorb.md), and each miss added a rule. A crowd still harmed earlier viewers on 11 of 350 seeds of the soak.

**The options,** as prototypes, on 250 seeds of the soak:

| | Seeds harmed | Everyone's `on_time` | Shed in a run |
|---|---|---|---|
| Forecasts | 8 | 0.987 | 1.0 |
| Strict rank: earlier viewers take later ones' lanes, with no reserve | 3 | 0.959 | 7.8 |
| **A queue at the origin** | 1 | 0.988 | 1.3 |

Rank only moves the harm to the newest.

**The design.** A leaky bucket gives each generation a time to go. Its rate is 96% of what viewers, servers and an edge's spare budget can send, and never under 1.06 times the price, so no claim can delay a steady stream.
Half a second of the stream may go at once. Nothing waits for more than 2.5 s, or a third of the delay bound. Manifests are signed before they wait, so dates stay true, and the edge gets its objects at once.
Heartbeats count what is durable and not what is sent, so the standby sees nothing of it.

A rendition that has a lower one is not smoothed. Its viewers step down when they fall behind, and a delay that all share would send all of them down. That is an argument, and was not measured.

What earlier viewers played, and in brackets everyone, on three simulated seeds. The second column is of the first version, with [the new cutoff](1211-two-triggers-for-the-cutoff.md).

| A full swarm | Before | After |
|---|---|---|
| `deep_scene_in_a_full_swarm.toml` | 0.989 (0.949) | 1.000 (0.969) |
| The same in browsers | 0.984 (0.936) | 0.988 (0.966) |
| `origin_takes_lanes_from_a_full_swarm.toml` | 0.978 (0.983) | 0.999 (0.992) |

**The wrong guesses.**
- Sending at all that the sums allow let viewers fall behind as well as the queue. With 96%, earlier viewers on the soak's seed 10700216 went from 0.989 to 1.000, over five draws.
- The bucket first counted what was sent, when it was sent. After a swarm had lost all its children, what was sent again filled the queue of a steady stream for 15 s, and each newcomer was turned out. It now goes by the input's dates alone.

**The cost.** If the origin is lost in such a scene, viewers also skip what it was holding, since the standby begins from the present. With several trackers, the fullest swarm sets the pace for all.

**Tests.** Those on `Smoothed` in `origin/stream/tests/publish_queue.rs`, and `a_deep_scene_is_spread_out_so_that_earlier_viewers_lose_nothing_and_no_standby_takes_over`.
