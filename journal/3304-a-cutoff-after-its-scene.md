# 3304. A cutoff that came after its scene

**Found by** the outside check of 0.5.0: `origin_takes_lanes_from_a_full_swarm.toml` played less than in 0.4.

**Cause.** A cutoff waits in [the origin's queue](1210-the-origin-smooths-a-busy-scene.md). After a scene of 3 s it reached viewers when the scene was over, and the full queue alone had put them about 3.2 s behind, which is when they yield.

**Fix.** For its first 1.5 s a scene's cutoff lets them fall 3.45 s behind. [Always allowing that](2802-where-0.5-plays-less-than-0.4.md) had cost a doubled rate 2 points.

| Those covered yield at | `on_time`, 10 seeds | Earlier viewers' |
|---|---|---|
| 0.4 | 0.994 | 0.993 |
| 3.2 s, as before | 0.990 | 1.000 |
| 3.9 s, then 3.2 | 0.994 | 1.000 |
| 3.45 s, then 2.75 | 0.993 | 1.000 |
| **3.45 s, then 3.2** | 0.994 | 1.000 |

**Test.** `a_scenes_first_cutoffs_spare_those_whom_only_the_origins_queue_has_put_behind`, in the core.

## The cutoff's tests that 0.5 changed

The same check asked whether [1211](1211-two-triggers-for-the-cutoff.md) had weakened them.

- **A deep scene's patience went from under 3 s to under 3.5.** It now includes the origin's queue. The test above holds what a viewer may itself fall behind to 3 s again.
- **Middling uploaders are no longer spared at first.** Sparing them again changed no figure on these ten seeds.
- **A slight loss of upload waits 3.5 s,** unless viewers lag. In `strongest_crash_in_a_full_swarm.toml`, earlier viewers played 0.984 on five seeds, against 0.989 in 0.4, and 0.990 on eight. Those are too few to tell, and the wait stays for [hiccups](1320-a-hiccup-is-not-a-queue.md).
