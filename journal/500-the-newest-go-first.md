# 500. In a shortage, everyone lost the picture before anyone was queued

**How it showed.** When the rate rose, uplinks fell or relays died in a full swarm, every picture stopped for up to 15 s. Then viewers were shed, many of them early ones.
On real programs, ten strong early viewers played 59% of the 40 s after an undeclared rate doubled.

**The cause.** Shedding waited for a quarter of the viewers to lag by 4 s, for a shortfall of 24%, and then for 8 s more. The whole delay bound is 8 s.
Its sums ignored the present scene. It reached viewers only as they announced, and went twice as far back each second, so it overran the crowd.

**The fix.** The origin's tracker sets what its viewers need in the present scene against what they, the relays and the origin can send.
Once that has been short for 3.5 s, it works out which of the newest weak viewers are just enough to make it up, and the origin signs that *cutoff* into every manifest.
Manifests reach everyone at once, even browsers that no longer announce and viewers whom a separate tracker let in.

The sums rest on claims, and a scene may end. So a viewer whom the cutoff covers stays until it is itself 4 s behind, or less if the shortage is deep or others lag.
A relay stops counting after 2 s of silence, where it took 3.5. The rules for the size of the shortfall and for the doubling age are gone.
`Shed` in a tracker's answer remains for crowds in one prefix, whose demand is doubted, and for viewers of 0.3. It still waits for 8 s of lagging, and a rendition with a lower one below it waits 8 s too.

What the earlier viewers played, simulated on six seeds each. These are the seeds that we tuned on, and [journal 501](501-a-long-scene-is-the-rate.md) is a part of the result.

| A full swarm, in which | Before | After | Earlier viewers shed, in all six: before, after |
|---|---|---|---|
| An undeclared rate doubles | 0.66 to 0.73 | 1.000 on five, 0.983 | 48, 1 |
| The same in browsers | 0.52 to 0.77 | 0.997 or more on five, 0.931 | 35, 4 |
| It rises by a third | 0.84 to 0.90 | 1.000 | 21, 0 |
| Two uplinks in five are halved | 0.89 to 0.98 | 1.000 | 23, 2 |
| The same in browsers | 0.85 to 0.93 | 1.000 on five, 0.989 | 37, 3 |
| Two relays of three die | 0.90 to 1.00 | 1.000 | 8, 0 |
| A first busy scene lasts 30 s | 0.84 to 0.89 | 1.000 on five, 0.971 | 28, 1 |
| The strongest fifth of the early viewers crash | 0.89 to 0.99 | 0.92 to 0.999 | 21, 7 |

On real programs the ten played 100% and 99.7% in two runs. With two relays of three killed, the promise check's earlier viewers played 100% in two runs, for 82 to 87%.

**The wrong guesses.**
- With no wait, a burst of five times the rate for 3 s shed a third of a swarm that could ride it out. A hiccup shed up to 12 of 80, since uplinks seem slower for 3 s after one.
- Leaving at 3 s behind was better for long scenes. But it shed half of the early viewers in scenes that ended in time, where nobody had skipped before.
- Shedding down to a load of 88% reached into the early viewers, whom the swarm could just carry.

**The cost.** Nobody can know that a scene is about to end. Of six swarms with a swing of 0.3, one that used to ride out 9 s at over 1.5 times its rate now sheds 18 of its 60, and plays 90% with them counted.
They then wait, since admission keeps room for such a scene. Over the six, `served` fell from 0.897 to 0.882. So a shortage of under 8 s can now cost a place, which 0.2 ruled out. Waiting 8 s is what broke promise 4.
In the first 20 s of their storms, on one seed, `rehearsal.toml` served 1.000 before and after, and `tabs.toml` 0.9445 and 0.9436. Neither shed anyone. Their join p99 went from 3.8 to 4.2 s, and from 8.3 to 8.4 s.

[Journal 503](503-a-scene-that-buffers-absorb.md) takes back most of that cost.

**What is left.** The sums are good to about a tenth, and the table shows both errors.
- Where they are too low, a few earlier viewers are shed who could have stayed.
- Where they are too high, too few go. In the promise check's `crowd` on seed 9, earlier viewers played 98.6%, for 88.7%. Much of that swarm's upload is behind symmetric NATs, which we suspect and have not shown to be the cause.
- A viewer that crashes is counted for 5 s more, so a sudden loss of strong viewers is met late.

**Tests.** `only_the_newest_lose_when_the_rate_doubles_in_a_full_swarm`, `or_when_uplinks_fall` and `or_when_relays_die` in `simulated`; `a_busy_scene_puts_just_enough_beyond_capacity_before_anyone_lags`; and `swarm/shortage_stops_everyone.py`.
