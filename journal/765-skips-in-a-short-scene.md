# 765. Skips in a short scene had three causes

**How it showed.** After [journal 762](762-a-deep-scene.md), full swarms skipped in short scenes that they used to ride out. Seed 2 of `short_scene_sheds_the_newest.toml` played 96.0%, for 99.8%.
We blamed the earlier cutoff. But with the cutoff turned off, a scene of 4 s at twice the rate still played 95.6%, for 99.2%.

**The first cause.** Since [journal 720](720-servers-overbooked-in-a-busy-scene.md), the origin takes lanes back as soon as a busy scene begins. That is right where viewers have idle upload.
In a full swarm its children find no other lanes, and the rest of the swarm depends on them. With that turned off as well, the same scene played 99.5%.

The origin now takes lanes back only if the tracker's sums say that the swarm can carry the scene, or for the sake of a viewer that can reach few others.

**The second cause.** In a doubled scene, anyone who uploads under 2.3 times the usual rate takes more than it gives, so the cutoff covered it. But a viewer that yields stops uploading too.
On seed 2, about two thirds of the swarm yielded, and over half of its upload lay idle for 2 s.

For its first 3.5 s, a cutoff now covers only those who upload less than the stream's usual rate.

**The third cause** is the early cutoff itself, and it stays. After 4 s, nobody can tell a scene that is about to end from one that is not, and a second later it is too late for the earlier viewers.
A yield of one second then costs the newest about two seconds of video, since a full swarm has little to spare for their backlog.

These are means over four simulated seeds, of what everyone played, and in brackets the earlier viewers. We chose the two rules on them, and the last column is from just before the rules' final form.

| The scene, in a full swarm | Before journals 720 and 762 | With them | Now |
|---|---|---|---|
| 4 s at twice the rate | 0.992 (0.989) | 0.945 (0.992) | 0.959 (0.999) |
| 5 s at twice the rate | 0.913 (0.913) | 0.920 (0.994) | 0.918 (0.998) |
| 6 s at 1.6 times | 0.997 (0.996) | 0.982 (0.974) | 0.994 (0.990) |
| 6 s at 2.1 times, with stronger uplinks | 0.993 | 0.933 | 0.961 |

In the final form, seed 2 plays 98.98%. A scene of 3 s at 2.2 times plays 0.977 (0.967), for 0.953 (0.945) with both entries and 0.991 (0.987) before them. We have not traced the rest of that gap.

These are the final form on four other seeds, which nobody had tuned on:

| The scene | Before journals 720 and 762 | With them | Now |
|---|---|---|---|
| 3 s at 2.2 times the rate | 1.000 (1.000) | 0.991 (0.987) | 1.000 (0.999) |
| 4 s at twice the rate | 1.000 (1.000) | 0.966 (0.996) | 0.980 (1.000) |
| 5 s at twice the rate | 0.973 (0.966) | 0.931 (0.994) | 0.932 (0.991) |
| 6 s at 2.1 times, with stronger uplinks | 0.942, and 41 were queued on one seed | 0.912 | 0.940 |

**The wrong guesses.** Each of these was tried on the same seeds.
- Letting those who yield pull what parents have left over gained the swarm nothing in the 5 s scene, and took earlier viewers from 0.994 to 0.976.
- Yielding only at 3 s behind brought the first and last rows back to 0.99. But in the 5 s scene earlier viewers then played 0.929, which is the old bug, and it breaks promise 4.
- Waiting 4.2 s for the cutoff, and not 3.5, brought the first row to 0.982. Earlier viewers then played under 99% in three of the four 5 s scenes.

**The cost.** A shortage that only stronger viewers could make up is met 3.5 s later. In the 5 s scene, three viewers were queued on each of two seeds, where none had been with both entries, and 5 and 11 before them.

**What else we tried,** in the simulator, on two fresh seeds each. A relay was away for 7 s beside an edge, among browsers, under a ladder, and during a takeover. Nobody was queued, and earlier viewers played 99.6% or more.
After 7 s at twice the rate nobody was queued either, and they played 98.7% and 99.4%. With 5 s at 1.8 times the rate in every 12 s, three and four were queued, and they played 98.5% and 100%.

**Tests.** `a_full_swarm_keeps_the_origins_lanes_through_a_short_scene` in `simulated`, `at_first_a_cutoff_spares_those_who_upload_what_they_usually_take` and `a_swarm_can_bear_a_scene_only_as_far_as_it_has_upload_to_spare`.
