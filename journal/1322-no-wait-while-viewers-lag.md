# 1322. The cutoff does not wait while viewers lag

**The problem.** A crowd harmed earlier viewers on 2 of 160 fresh seeds of the soak, from 14,000,000. We logged the tracker's sums on those two, and on one that was known.

| Seed | What happens | Why earlier viewers lose |
|---|---|---|
| 14000060 | Uplinks fall | A fifth of the viewers lag, and the cutoff waits 3 s more, in case it is a hiccup. |
| 14000045 | A long busy scene, after the strongest have left | The cutoff reaches past the crowd, so they yield. |
| 12000178 | Nearly half of the upload goes in a busy scene | The same, and the sums stay short for 15 s. |

[A hiccup no longer lowers the sums](1320-a-hiccup-is-not-a-queue.md), so a shortage is now not waited for once an eighth of the prefixes lag.

These are what earlier viewers played, as means of three to five draws, which differ by about 0.01. All rows had [no doubt of new claims](1321-doubt-only-bold-claims.md), so their swarms were a little fuller than today's.

| Each by itself | 14000060 | 14000045 | 12000178 |
|---|---|---|---|
| Neither change | 0.975 | 0.983 | 0.964 |
| No wait | 0.997 | | |
| A scene counts once | | 0.994 | 0.976 |
| Those who are covered give up their lanes first at a full parent | 0.979 | | 0.957 |
| They yield the sooner, the more viewers lag | 0.973 | | 0.968 |
| Twice the doubt while there is a cutoff | 0.987 | | |
| The eldest of those who are covered wait 1.5 s longer | | 0.989 | |

**What failed.**
- We meant to delete `shed_scene_gain`, by which a scene counts 1.25 times, since the origin now smooths scenes. Every test that we ran passed. But `scripts/paired.py`, on its first use, found
  `rate_doubles_in_a_full_swarm.toml` worse on all three fresh seeds: everyone's `on_time` fell by 0.03, and once earlier viewers played 0.945, for 1.000. A scene that outlasts the queue is not smoothed.
- With no wait at all, viewers were queued in two draws of six of a full swarm whose uplinks merely varied, while nobody lagged. So the wait stays where few lag.
- More patience for the eldest took earlier viewers in `deep_scene_in_a_full_swarm.toml` from 1.000 to 0.993.
- Yielding to a scene at 3.7 s behind, for 3.2, gained everyone half a point to two points in two scenarios, and cost earlier viewers a quarter of a point on two seeds. They come first.
- Forgetting a silent viewer 1.5 s sooner gained nothing.

**Left.** In the final form, seed 14000060 gives 0.991 over five draws, and 0.975 on one. [The soak shows no gain](1324-what-is-left-of-joins-and-skips.md). Seeds 14000045 and 12000178 are not mended. Where much upload goes in a busy scene, the crowd has already used the origin's queue, which alone would have carried the others through.

**Tests.** The cutoff's unit tests no longer say by hand that the queue is full. They send each scene through the origin's `Smoother`, at the rate that the tracker gives it.
They again cover a doubled rate, a deep scene and a run of short scenes.
