# 760. A short shortage cost the newest their places

**How it showed.** With one relay of two cut off for 7 s, up to 10 of 65 simulated viewers went back to the queue. We had promised that nobody is shed for a shortage of under 8 s.

**The cause.** [The cutoff](500-the-newest-go-first.md) had only one thing to ask of a viewer: to leave. It must ask within about 4 s, or earlier viewers skip, and [nobody can know by then](503-a-scene-that-buffers-absorb.md) whether the shortage will end.

**The fix.** Giving up the stream and giving up a place are now two steps. A viewer whom the cutoff covers first *yields*. It books and pulls nothing, and lets its children go, but it keeps its parents and goes on announcing.
So the tracker still counts it, and gives its place to nobody. It asks its parents for manifests, and books again at the first that does not cover it. Only after 12 s of yielding does it go to the queue.
The cutoff's new field `grace` gives that time. It is zero where there is a lower rendition, since that cutoff has already waited for 8 s.

On four seeds of `a_relay_is_away_for_7_s.toml`, 10, 5, 0 and 8 viewers were shed before, and none after. Earlier viewers played 100% both times.

**A bug that this caused.** `or_when_uplinks_fall` went from 99.6% to 97.0%. Seven viewers went where ten had, and a fifth of the rest lagged from then on. It seems that the old rule's overshoot had hidden that the sums were too high.
So the cutoff now aims up to 6% lower while viewers lag, and draws back as they stop. Eight go, and the earlier viewers play 99.9%. The figures in journals 761 and 762 are from before this change.

**The wrong guesses.** Letting a viewer finish the generations that it had begun gained the swarm about half a point, and cost earlier viewers about one. Having it keep only three parents made that test worse, at 95.5%.

**The cost.** A viewer that yields for more than a few seconds skips. If the shortage lasts, its picture stands still for up to about 8 s before it is told that it is queued.

**What is left.** A scene of 5 s at twice the rate still shed 2 and 3 viewers, on two seeds of seven. In the one that we traced, viewers' estimates of their uplinks fell by a fifth under the overload and had not recovered 20 s later.
So the swarm did stay short, but only by its own reckoning. The finished code sheds nobody on those two seeds, but nothing in it addresses that cause.

**Tests.** `nobody_loses_a_place_when_a_relay_is_away_for_7_s` in `simulated`, and `nobody_is_shed_for_a_deep_shortage_of_under_8_s`. That one used to demand that there be no cutoff, which no longer means that anyone is shed.
