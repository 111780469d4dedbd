# 720. The origin and its relay overbooked when a busy scene began

**How it showed.** In the audit's `ailing` broadcast, on an idle machine, homes played 94% and a viewer behind a symmetric NAT 79%. They skipped together, late in a busy scene, often with no server at fault.

**The cause.** The stream there goes from 0.65 to 3.2 Mbit/s at once, and its lanes are priced at 2.5.
The origin reckoned the edge's copy, and a discount on its own first lanes, by the rate of the last 8 s. So in a quiet passage it booked about 120 to 150 lanes, of which it could send 85 in a busy one.
Its pushes queued for 2 s within 2 s of the change, and stayed queued, while viewers had 65 Mbit/s idle. The relay, fully booked at the steady price, added a queue of its own. Everyone waited for both.

**The fix.** The origin goes by the present scene whenever that is 10% above the recent rate. It knows most of a steep rise within a second.
It prices its own lanes at no less than 80% of that rate, which uses up the reserve that seeding leaves. While it tops up a viewer that can reach few others, that is 96%, which used to hold only if the viewer had no other source at all.
A relay prices its own at 96% of the recent rate, once that is 10% above the steady price. Viewers keep [the steady price](217-a-steady-price.md).

These are 4 seeds of a simulated copy of that broadcast with its slow relay, and with [entry 721](721-a-quiet-passage-and-the-edge.md)'s fix. In the first three rows the origin's share is always 96%.

| | `on_time` | Symmetric NAT, `served` | `ready_s` at the 90th percentile |
|---|---|---|---|
| Only the origin books by the rate | 0.989 to 0.998 | 0.957 to 1.0 | 3.2 to 3.4 s |
| Both, by the last 8 s | 0.999 to 1.0 | 1.0 | 2.5 to 3.0 s |
| Both, and the origin follows the scene | 1.0 | 1.0 | 2.0 to 2.4 s |
| As shipped | 1.0 | 1.0 | 2.0 to 2.7 s |

On 4 seeds of the test's scenario, `on_time` went from between 0.922 and 0.966 to 1.0, and the symmetric NAT's `served` from between 0.61 and 0.74 to 1.0.

With entries 720 to 724, `ailing` was run with real programs on two seeds, on a busy machine, with one build in every role. Homes played 99.9% and 100%, and the viewer behind the symmetric NAT 99.5% and 100%.
After the origin's slow uplink, everyone resumed at once. An earlier form of these fixes played 84% in one run at a load of 166 on 32 cores, with debug logs. Viewers' estimates of their uplinks kept falling in it, and we did not trace it further.

**Wrong guesses.** With 96% in every busy scene, a full swarm with a swinging rate lost lanes that the origin could have sent, and 2 seeds of 8 fell from 0.997 to 0.96.
We gave the viewer behind the symmetric NAT four shares of the relay. It played less: 0.968 to 1.0.

**The cost.** In a busy scene the origin and relays have fewer lanes, and their children must find the rest among viewers.

In a full swarm it gains nothing, and may cost a little. In `rate_rises_in_a_full_swarm.toml`, earlier viewers played under 99% in 1 run of 11 (98.6%), and in none before.
In `a_dead_relay_is_met_late.toml`, they did in 2 runs of 8 (94.4% and 98.2%), and in 1 before (98.4%).

We compared again once [the newest yielded sooner](760-yielding-before-leaving.md), with this fix switched on and off. On each scenario's own seed, neither missed in 28 draws either way.
On other seeds, the dead relay missed in 3 of 48 with the fix and in 1 without. The rising rate missed in 1 of 48 with it (98.9%), and in none of 42 without.
That is too few to tell the two apart. But the mean share that was played was lower with the fix in every set of runs, by about a thousandth.
In a short, deep scene the cost is clear, so the origin now does this [only if the swarm can carry the scene](765-skips-in-a-short-scene.md).

**On an overloaded machine** `ailing` still fails, with 61%, 84% and 97% in three runs. The origin runs under `strace`, and in each it warned that its input came in bursts. Beside the last run, a build from before these fixes played 85%.

**Test.** `a_small_origin_and_a_relay_hold_up_no_swarm_when_a_busy_scene_begins` in `simulated`.
