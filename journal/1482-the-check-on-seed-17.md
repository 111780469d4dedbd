# 1482. The check on seed 17

`make promises` ran once at `89c6c9e2`, ten runs at a time. It kept 127 promises and broke 6. No run found the machine too busy.

There was time for 42 of its 51 runs. These were left out: `renamed`, `lying_edge`, `polluted`, `encoders`, `building`, `rtmps`, `unsafe_inputs`, `no_crowd` and `cross_traffic`.

| Broken | Run | Evidence |
|---|---|---|
| P192 | `bill` | Over two restarts, the bill had 96.0% of nginx's 3,231 requests, and 101.2% of its bytes. |
| P260, P266 | `rewinders` | The origin was lost with its disk at 57.5 s. The window lacks the 14 generations that it made from 55.6 s on. The run takes "about its last second" as under 2 s, and this is on that limit. |
| P3, P27 | `symmetric` | One of 14 viewers behind symmetric NATs decoded 94.9%. It lost 86 to 91 s, as a busy scene began. |
| P3, P55 | `ladder` | One of 28 viewers whose lines slowed decoded 95.9%. It lost 41 to 44 s. |

None has been traced. The last two resemble the known issues about symmetric NATs and about stepping down.

Both faults that [the new runs' trials](1480-runs-for-matches-televisions-and-rewind.md) found had been fixed. The servers of `three_matches` now sent 44% of what was played. None of 671 confirmed changes was lost, and all 44 HLS segments and 1,449 fetches of old video matched the input.
