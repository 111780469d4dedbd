# 3954. The audit of 0.6.0

It ran at `6484979e`, on seed 1. The broadcasts, the attacks and the drills ran side by side, with other work, at a load of about 46. None of these failures was traced.

The broadcasts kept 122 of 129 checks, and two more are known issues.

| Broadcast | Failed |
|---|---|
| `ladder` | On a slowed line, the tab stood still for 3.4 s |
| `browsers` | Screens moved for 98.99% of the time between faults |
| `ailing` | The same, for 98.88% |
| `ailing` | Newcomers took up to 12.9 s to get past a starved tracker |
| `ailing` | After the origin's slow uplink recovered, apps took 14.6 s to resume, which is past that known issue's floor |

All 22 drills were kept, and 70 of 71 attacks. Under `strays_from_eight_prefixes`, one joining browser of seven was never served. That attack also failed at `a972e305`. Run by itself, it passed on this code and on 0.5.0.
