# 1211. Two triggers for the cutoff

With [a queue at the origin](1210-the-origin-smooths-a-busy-scene.md), the tracker need not forecast. There is a cutoff when that queue is half full and the scene is still too busy, or when upload is short at the steady price.
Gone are the arrears, the rules for deep scenes and for departures, the sliding patience, and the sparing of middling uploaders. A lost relay still counts as proof, since [real programs needed that](761-a-reserve-too-late-and-a-wait-too-long.md).

Until the result, figures are what earlier viewers played in the simulator, as means over four to eight draws. They are from the seeds that we tuned on.

## Not on claims alone

The prototype trusted the sums, and on the soak's seed 10700209 earlier viewers played 0.78: a relay died, the sums stayed a few points too high, and nobody yielded.
Cutting from 94% load mended that seed. We did not keep it, since admission fills a large swarm to 96%, which would then always have a cutoff.

Instead upload is marked down by up to 8% as soon as prefixes say that they lag. For 20 s after a relay's loss, lagging counts 1.6 times, up to 24%.
That one figure replaces the old caution and the old late penalty, and also discounts an edge, which may be dead.
Without the 1.6, seed 10700209 played 0.94 on two draws of six: those who had yielded hid the shortage, the cutoff lapsed, and they came back.

## When the queue counts as full

A cutoff is in manifests, so it waits in the queue too.

| It is signed at | Those covered yield at | Seed 11000079 | Seed 10700216 | A deep scene in browsers: everyone |
|---|---|---|---|---|
| 2.0 s | 2.1 s behind | 0.959 | 1.000 | 0.973 |
| 1.25 s | 2.1 s | 1.000 | 1.000 | 0.937 |
| **1.25 s** | **3.2 s** | 1.000 | 1.000 | 0.968 |

So a swarm that keeps up uses nearly all of the queue, and one that was behind already yields at once.

## Viewers stop looking when all are full

A viewer that lacked lanes called up to 20 parents. It now stops at 14 while three in four say that they are 85% booked, unless its links are narrow.
By itself that took `uplinks_fall_behind_a_weak_crowd.toml` from 0.991 to 0.994, and changed nothing beyond noise in three other scenarios.

## What failed

- **No wait at all.** Uplinks seem slower for 3 s after a hiccup, and everyone lags. `hiccup_in_a_full_swarm.toml` fell from 0.998 to 0.988, over eight seeds. So a slight shortage still waits 3.5 s, which gives 0.995. That is still worse than before, and on one of those seeds two viewers were queued.
- **Marking down without a bound** took that scenario from 0.999 to 0.979, on six seeds.
- **Remembering doubt of the servers' upload,** as we do of viewers'. Admission forgets at once, so it let in a fourth viewer whom the cutoff turned out, over and over. What admission allows is now never a shortage.
- **No gain:** keeping a cutoff until the load is under 93%, keeping it until the queue has drained, and replacing full parents four times more slowly.
- **Cutting to 92%** helped seed 12000184, from 0.969 to 0.998, and not seed 12000178. It cost everyone 1 to 2 points on two seeds of three.

## The result

`shortage.rs` went from 302 lines to 264, and its tunables from 16 to 10, beside three new constants. The smoother adds 59 lines and three tunables, and the search for parents one.

On 240 fresh seeds of the soak, from 13,000,000, the crowd harmed earlier viewers in three, which played 0.972, 0.984 and 0.985. On seed 13000132 they played 0.926, and within a point of that with no crowd.
That is 1.25%, for 3% before on other seeds, and too few seeds to be sure of the gain. **The aim of 0.5% is not met.**

Earlier viewers played 1.000 on each of eight seeds of `deep_scene_in_a_full_swarm.toml`, `a_dead_relay_is_met_late.toml`, `rate_rises_in_a_full_swarm.toml` and `origin_takes_lanes_from_a_full_swarm.toml`.

## What is left

- Seed 10700209 still played 0.93 on one draw of eight. Before this change, two draws of three were under 0.97.
- When much upload goes at once, the tracker counts it for up to 5 s more. On seed 12000178 over a third goes, and earlier viewers play about 0.98, and once played 0.88.
