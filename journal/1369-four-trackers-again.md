# 1369. Four trackers on one machine, again

[Journal 1280](1280-servers-killed-in-a-storm.md) could not tell the generator's collapse from the trackers'. We ran its storm for 20 s, with no Chromium, on 32 idle cores, old and new by turns.
The new build is `71118814`, on the branch `storm-on-one-machine`. It has the gateway's savings, a crowd that wakes every 5 ms and lets settled browsers rest, and five more cores for that crowd and the watchers. These were not timed apart.

| Offered a second | | `46758b48` | New |
|---|---|---|---|
| 5,000 | `joined` | 0.21, 0.38, 0.54 | 0.47, 0.92, 0.95 |
| | The generator's lateness, 99%, s | 3.1, 2.1, 1.8 | 0.88, 0.41, 0.28 |
| | The added tracker's cores | 0.25, 0.65, 1.25 | 1.5, 1.8, 1.8 |
| 8,000 | `joined` | 0.02, 0.08, 0.12 | 0.15, 0.23, 0.24 |
| | The generator's lateness | 5.3, 5.4, 5.0 | 5.1, 3.7, 4.2 |

The host withheld cores in the first run of each. **No run is valid, and the goal is missed.** The origin, which now had one core, took 0.8 at most. No watcher stood still for over 0.2 s.

In the best run a paid join cost the trackers 2.5 ms and the crowd 3.4, which includes the kernel's work of receiving for the trackers. So 8,000 a second needs 47 cores.
The crowd is no cheaper for each join than it was. Over half of its time is the kernel's, for some 35 messages and 60 STUN requests, and it cannot gather those without sparing the trackers too.
A fifth was the curve's arithmetic. A viewer [has since stopped](../crates/proto/src/auth/credentials.rs) repeating its key agreement with each request, which was not timed by itself.
