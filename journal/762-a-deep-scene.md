# 762. A short, deep scene made earlier viewers skip

**How it showed.** On the soak's seed 10000051, earlier viewers played 96.8%. We had [blamed a relay's death](503-a-scene-that-buffers-absorb.md), but the swarm had upload enough after that.
The skips came 25 s later, in 7 s at up to 1.7 times the price. A steady stream with one such scene does the same with no fault.

**The cause.** The tracker reckons how far behind a shortage has put its viewers, and waited for 2.5 s of that. In a deep shortage they fall behind much faster than it reckons, probably because parents drop pushes, which must then be pulled.
And those whom the cutoff covered went on until they were 4 s behind. By then everyone was.

**The fix.** If the swarm needs 45% more than it has, there is a cutoff after the usual 3.5 s. Its patience also falls faster with the depth of the shortage: it is 3 s where half as much again is needed.

What earlier viewers played in a full swarm, and in brackets what everyone did. These are means over the same simulated seeds, some of which we tuned on.

| The scene | Seeds | Before | After |
|---|---|---|---|
| 7 s at 1.7 times the rate | 5 | 0.950 (0.941) | 0.989 (0.959) |
| 5 s at twice the rate | 6 | 0.957 (0.964) | 0.996 (0.940) |
| 10 s at 1.45 times | 5 | 0.997 (0.998) | 0.997 (0.998) |

**The cost.** The newest now bear the loss, and they also yield for some scenes that everyone would just have ridden out. On three of the six seeds of the second row, the swarm played about 95%, for over 99%.
On seed 2 of `short_scene_sheds_the_newest.toml` it plays 98.6%, for 99.8%, and 96.0% with [the deeper cutoff](760-yielding-before-leaving.md) that came later.
[Journal 765](765-skips-in-a-short-scene.md) finds that much of this had other causes, and takes a part of it back.

**The wrong guess.** With 35% for 45%, the newest also yielded in two of the five milder scenes, and earlier viewers gained next to nothing.

**What is left.** Earlier viewers still played under 99% in two of those eleven deep scenes, at 96.4% and 98.4%, and at 96.6% on a twelfth seed. On the soak's seed 10000014 they play 98.5%, since the crowd is too small to make up the shortage.

**Tests.** `a_deep_scene_is_met_before_viewers_are_far_behind`, and `swarm/scenarios/deep_scene_in_a_full_swarm.toml` in `audit/cases`.
