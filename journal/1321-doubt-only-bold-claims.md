# 1321. A small, new swarm doubts only bold claims

**The problem.** In a new swarm, [whoever uploads little waited for seconds](1214-slow-joins-in-a-new-swarm.md). Twelve apps with twice the stream's rate had about 300 lanes to spare, and the safety margin for untried claims took all of them.
That margin is there for black holes, which claim ten streams each. It doubted a claim of under two streams in the same proportion.

**The options,** simulated. The wait is that of a browser with a fifth of the stream's rate, among twelve apps and two browsers who all came within 1.5 s, on twelve seeds.

| | Mean wait, s | `few-holes.toml` under 0.99: seeds 1 to 80 | 81 to 140 |
|---|---|---|---|
| Before: a doubt of 6 | 8.2, at worst 9.0 | 2 | 2 |
| A doubt of 2 | 2.8 | 3 | |
| No doubt, and an untried claim counts for at most three streams | | 1 | |
| The same, for two streams | 2.8 | 0 | 5 |
| **Two streams, and a doubt of 2 for the rest** | 2.9, at worst 3.8 | | 3 |

So the black holes' harm is about what it was, as far as so few seeds can tell. On the last 60, `served` went from 0.858 to 0.866, and the worst `on_time` from 0.897 to 0.842.

**It applies only under 20 prefixes, and with one rendition.** We first deleted the old doubt everywhere (branch `s3-swarm-rest`). That showed that it had a second use, which nobody had meant: it keeps a rush from filling a swarm to the brim at once.

| With no doubt anywhere | Before | After |
|---|---|---|
| `origin_takes_lanes_from_a_full_swarm.toml`: `served`; `on_time` | 0.74; 0.991 | 0.80; 0.973 |
| `a_weak_crowd_waits_for_itself.toml`: `served` | 0.88 | 0.72 |
| Thirty browsers on two continents: seeds of 24 under 0.99, with no doubt under 24 prefixes | At most 2 | 4 |

**Left.** A new swarm with several renditions keeps the old doubt. There, a viewer that is refused takes a lower rendition. We have not repeated the wait with real browsers.

**Test.** `a_new_swarm_of_ordinary_uplinks_has_room_at_once_but_a_few_boasts_make_none`.
