# 503. Viewers were shed for a scene that buffers could absorb

**How it showed.** With [the cutoff](500-the-newest-go-first.md), simulated swarms that used to ride out a busy scene sent 2, 9 and 18 viewers to the queue, and played as little as 90% with them counted.
In longer shortages, a few earlier viewers went along with the crowd.

**The cause.** Any shortage of 3.5 s brought a cutoff, though a scene that is a fifth too busy takes half a minute to use up a buffer. The first viewer to be 4 s behind then left, with 3 s in hand.
And the cutoff followed each keyframe's peak, though whoever it covered for a moment was gone for good.

**The fix.** The tracker adds up how far behind the shortage must have put its viewers. For a busy scene there is no cutoff until that will reach 2.5 s within the next two seconds, or a quarter of the prefixes have lagged for 1.5 s.
Upload that has gone seldom comes back, so a shortage with no busy scene still waits only 3.5 s. The cutoff is sized by the quietest moment of the last 1.5 s.

What the earlier viewers played, and in brackets how many of them were shed, on the seeds that we tuned on:

| Simulated swarm | Before | After |
|---|---|---|
| A dead edge and a swing of 0.21, seeds 2 and 4 | 0.968 (2), 0.995 (9) | 0.999, 0.999 |
| A swing of 0.3, seed 2 | 0.899 (18) | 0.996 |
| The rate doubles, in browsers, seeds 1 to 4 | 0.966 (2) at worst | 0.998 at worst |
| A busy scene of 30 s, seeds 1 to 5 | 0.978 (1) at worst | 0.994 at worst |
| Uplinks fall, in browsers, seeds 1 to 3 | 0.978 (2), 0.977 (2), 1.000 | 1.000, 1.000 (4), 1.000 |

On seeds that we did not tune on, ten swinging swarms shed nobody, for 2 viewers before. In 14 lasting shortages, 11 earlier viewers were shed, for 16, and they played under 99% in 3 runs, for 4.
The worst was a doubled rate: 0.875 with 9 shed, for 0.885 with 8. All the figures from before are from a slightly older build, so their draws differ.

**The wrong guess.** We tried waiting 7.5 s in every case, to keep the promise that nobody is shed for a shortage of under 8 s. Earlier viewers then played under 99% in 12 of 19 runs, against 5 with the same rules and a wait of 3.5 s.
Where the rate doubled in browsers they played 86 to 96%. Nobody can know at the fifth second whether a shortage will end by the eighth, and by then it is too late for the earlier viewers.

**What is left.** So that promise is still broken where a scene is nearly twice what the swarm can carry, or upload is lost. `nobody_is_shed_for_a_deep_shortage_of_under_8_s` is marked for it.

**The cost.** In a long busy scene the crowd goes a few seconds later, so earlier viewers fall further behind first.
A relay that dies while the rate swings is met later too, probably because the loss is taken for a part of the scene. In `a_dead_relay_is_met_late.toml` earlier viewers played 96.8% and 98.4% on two seeds of nine, where all nine had played 99%.
That guess was wrong, as [journal 762](762-a-deep-scene.md) shows. [Journal 760](760-yielding-before-leaving.md) restores the 8 s.

**Tests.** `a_dead_edge_stands_in_for_none_of_it` in `simulated`; `a_busy_scene_puts_just_enough_beyond_capacity_before_anyone_lags` and `a_keyframes_peak_puts_nobody_more_beyond_capacity`.
