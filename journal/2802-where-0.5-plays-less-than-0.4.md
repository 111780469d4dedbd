# 2802. Where 0.5 plays less than 0.4

The outside check of 0.5.0 found these sets worse. Nothing here fixed any: [3300](3300-lower-renditions-lived-on-the-edge.md) to [3304](3304-a-cutoff-after-its-scene.md) have the causes. Figures are simulated means of `on_time`, with earlier viewers' in brackets.

| Set | Seeds | 0.4 | Now | Tried |
|---|---|---|---|---|
| `relays_die_in_a_full_swarm` | 8 | 0.888 (0.996) | 0.850 (1.000) | `shed_lag_penalty` 0.03: 0.869 (1.000). Less doubt of servers: 0.854 |
| `a_relay_is_away_for_7_s` | 8 | 0.990 (1.000) | 0.982 (1.000) | The same two: 0.989 and 0.985 |
| `origin_takes_lanes_from_a_full_swarm` | 12 | 0.996 (0.995) | 0.992 (1.000) | `shed_scene_lag` 3.45 s: 0.995 (1.000). 2.9 s: 0.988 |
| `leases_skip_in_a_busy_scene` | 40 | 0.961 | 0.946 | Not judging a start, or climbing later: 0.943 to 0.948 |
| 680 browsers, whose uplinks slump before the edge fails | 2 | 0.975 | 0.970 | No edge as the reserve: 0.965. Choosing renditions without the edge's room: **0.988**, for 0.03 of quality |

In the first three, [the cutoff](1211-two-triggers-for-the-cutoff.md) has more of the newest yield, and earlier viewers lose nothing. Waiting 3.45 s cost `rate_doubles_in_a_full_swarm` 2 points on three seeds, so it was not kept.

**[The office's thousandth](1983-an-office-skips-a-thousandth.md).** In `office-63`, the viewers who miss most are on HTTP, and have just come back from a cut.
In the one that we traced, a fetch then stalled for its whole 3 s, and it was too late to ask again. Resuming nearer to live (`resume_age` 0.4) gained nothing on six seeds, and took `leases_skip_in_a_busy_scene` to 0.933.
So 1.000 is required again, by a marked test of its own.
