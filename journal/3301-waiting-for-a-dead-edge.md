# 3301. Waiting for a dead edge

**Found** while tracing [3300](3300-lower-renditions-lived-on-the-edge.md).

**Causes.**
1. A viewer that falls behind waits longer to step down while an edge can make that up. A dead edge counted as able until two fetches had timed out, which takes about 4 s.
2. A viewer with a lease and no place in its swarm took itself for one with no path to peers. It stayed in its rendition until the edge came back.
3. A browser that has stopped announcing kept its tracker's last word on the edge's room.

The last two were found by reading.

**Fixes.** An edge whose fetches are slow is no help. Once it is down, a viewer forgets its room, and steps down if its swarm has no place for it.

| 3300's audience, on two more seeds | `served` | `on_time` | `quality` |
|---|---|---|---|
| 0.4 | 0.927 | 0.965 | 0.704 |
| Before | 0.886 | 0.953 | 0.677 |
| The origin never counts on the edge | 0.986 | 0.985 | 0.684 |
| And the first fix | 0.997 | 0.997 | 0.688 |
| And the other two | 0.997 | 0.997 | 0.686 |

So the other two gain nothing once the first has sent viewers down in time. They stay for viewers who never had a place in the swarm.

**Tests.** `viewers_play_on_when_uplinks_have_slumped_and_the_edge_then_fails`, in `simulated`, whose seeds served 0.83 and 0.80 before, and now 0.995 and 0.988, for about 0.04 of quality. `a_viewer_that_only_a_dead_edge_had_room_for_steps_down_unless_it_is_pinned`, in the core.
