# 3400. Tests for known issues that had none

These issues came from earlier entries and results, and nothing showed them. **None is fixed here.** The programs were those of `3dba56ca`.

## Simulated

The new scenarios are in `audit/cases/swarm/audiences`, so that the sets of `make paired` stay as they were. Their floors are 0.005 under the worst of seeds 6 to 29.

| Issue | What we ran | Missed | Figures |
|---|---|---|---|
| 2505 | The soak's seeds 10700209, 12000178 and 14000045 | The last two | Earlier viewers played 0.942 and 0.981, and 1 with no crowd. |
| | The swarm of 12000178, on other seeds | 4 of 29 | They played 0.919 at worst. |
| 2509 | 48 viewers and an edge, with `world`'s thin lines for eight | 29 of 29 | All together played 0.900 to 0.984, and the other forty 1. With wide lines it was over 0.993, on three seeds. |
| | `few.toml`, which is a dozen browsers | None of 300 | The worst played 0.9975, so the issue no longer names them. |
| | `few-swinging.toml`, which is 90 | 5 of 200 | The worst played 0.929. |
| 2512 | Sixteen of `league`'s thin lines | 28 of 29 | They stalled for 0.010 to 0.094 of the time. Wide ones stalled for 0.003 to 0.006, so the limit is 0.01, and not `league`'s 0.002. |
| | Thirty phones rush a tight edge | 10 of 29 | The slowest joined in up to 15 s. With a large budget it was 3.5 to 5.1 s, so the limit is 8, and not `league-tight`'s 4. |
| 2517 | `relays_die_in_a_full_swarm`, seeds 61001 to 61008 | Their mean | It plays 0.850, exactly as in 0.5.0. [0.4 played 0.888](2802-where-0.5-plays-less-than-0.4.md). |

Issue 2521 is the very swarm that issue 83 has as its test, so it names that too.

## On real programs

The machine's load was 125 to 200 on 32 cores. `starving.py` stops and wakes programs by turns, so that a case starves only its own.

| Issue | The fault | With it | The control |
|---|---|---|---|
| 2513 | The core comes 35 s after the first picture, and so after the opening's 30 s have run out. One run. | 19 generations skipped | None at 2, 8 or 15 s |
| 1292 | Twenty apps run for a tenth of the time, for 12 s of a busy scene. Two runs. | 80% played, and 3 s behind a minute later | 100%, and 0.7 s |
| 2508 | A server runs for 15% of the time, beside a flood and an input at 100 times real time. Two runs. | The swarm skipped 38 and 59 generations. | With no bad matches, none |

In the last, **the viewer with no peers was then queued, and still was 30 s after the server had all its time back.** That is new, and is not traced.

## Still with no test

| Issue | Why |
|---|---|
| 1340 | Three storms with a twentieth or a hundredth of the rate proved nothing, since their links could not keep up. A small one needs 1,000 more descriptors than its share, for the sockets that stay open. |
| 1253 | In `make first-picture` at 5% loss the median visit's longest still was about 1 s, against 0.34 s with no loss. But a visit had no picture at all, so we set no floor by that run. |
| 1642, 2502 | They need large simulations, which we did not run to their end. |
| 48, 89, 2511 | No run gave a verdict. |

## Figures of speed

Issues 1081, 1341, 1402 and 1524 are now in [the limits](../docs/limits.md), and were not measured again. That a standby takes viewers for newcomers is more than speed, and has gone from 1081 to 2501.
