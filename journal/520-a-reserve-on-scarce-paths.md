# 520. Viewers behind symmetric NATs skipped in busy scenes

**How it showed.** With half of the audience behind symmetric NATs, those who were let in played 81 to 92% of a match with a long busy scene. Sometimes the other homes skipped too.

**The cause.** There were two.

- The limit on the load of the open viewers allowed for some of them leaving, but not for the stream running over its price.
- Beyond that limit, a newcomer was let in whenever the origin had a stream's worth of top-up on offer. It then moved to the open viewers, so the same top-up was on offer to the next.

**The fix.** The limit must hold for a stream 30% over its price, or for as much more as the origin thinks likely. All demand beyond it is counted against the origin together,
and may come to half of what seeding leaves for top-ups, or to one stream.

These are 12 seeds of `strict_nat_in_a_busy_scene.toml`, and the figures are those of the viewers behind symmetric NATs.

| Reserve | Share of the top-ups | Runs under 99% | `on_time` | `served` |
|---|---|---|---|---|
| None | No limit (before) | 12 | 0.894 | 0.524 |
| None | 1 | 7 | 0.962 | 0.554 |
| 30% | 1 | 2 | 0.981 | 0.490 |
| 30% | 0.6 | 1 | 0.995 | 0.472 |
| 30% | 0.5 (shipped) | 0 | 0.999 | 0.464 |

**The cost.** Where such viewers are many, fewer get in, even if the rate is constant. In `few-open.toml`, whose rate is constant, their `served` fell from 0.896 to 0.656 on one seed, and they played everything either way.

**Tests.** `viewers_behind_symmetric_nats_play_through_a_busy_scene` in `simulated`, and `promises/strict_nat_skips_in_busy_scene.py`.
