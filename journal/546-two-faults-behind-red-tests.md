# 546. Two old faults behind tests that sit on their limits

Each test went red after a change to the core. The first is open, and [781](781-stepping-down-on-http.md) fixes the second in part. All figures are simulated.

## Softening can be slow to make room

`softening_trades_the_quality_of_those_watching_for_a_shorter_queue` wants the crowd served 0.55 of the time. That missed on 5 draws of 35 before the changes of [540](540-a-step-down-that-froze.md) to [544](544-a-rescue-that-began-too-late.md), and on 6 of 36 after them. The means were 0.64 and 0.62.

In the worst draw, the crowd had filled the lowest rendition before any strong viewer came. Those who then came to feed it found no upload there either. They waited up to 8 s for a first packet, and several left as underfed or gave up the switch.
None got there in the first 25 s. A fix would have weak members give way to a strong newcomer. We have not tried one.

**Test.** `audit/cases/swarm/scenarios/softening_is_slow_to_make_room.toml`.

## A viewer on leases skips through a busy scene

In one swarm of `a_crowd_that_steps_down_together_seldom_skips_on_the_way`, one viewer lost 12.6 s. Its fetches ran at 2.3 Mbit/s, and the scene at about 3.
It stayed, since a viewer judges its downlink against the rendition's usual rate, which was 2. A member of the swarm would have stepped down for its backlog, but that counts only while it has parents.

We tried stepping down once such a viewer is 4.5 s behind, and its fetches run at under 1.5 times the usual rate. That was worse, and we took it out. We suspect the step itself, which starts afresh near the live edge and so passes over all that the viewer was behind by.

| `on_time` of twelve distant viewers with no UDP, on three draws | As it is | With that rule |
|---|---|---|
| Downlinks of 2.5 to 3.2 Mbit/s | 0.949, 0.991, 0.989 | 0.866, 0.952, 0.954 |
| Faster ones, each shared with a download | 0.981, 0.970, 0.963 | 0.956, 0.946, 0.961 |

**Test.** `audit/cases/swarm/scenarios/leases_skip_in_a_busy_scene.toml`.
