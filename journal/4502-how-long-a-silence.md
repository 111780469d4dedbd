# 4502. How long a silence

**The problem.** Apps keep about 150 ms in hand, so a takeover must begin within about that. But a busy origin's heartbeats can be later, and a storm must cause no takeover.

Heartbeats go every 20 ms, and 120 ms of silence is enough. A takeover from the log costs no video, so a mistake is cheap. A new epoch still waits for 600 ms.

| The limit | Verdict |
|---|---|
| 120 ms, fixed | Any one stall of that length moves the lead. |
| Three times the longest gap of the last 15 to 30 s | With 5% loss, two heartbeats in a row are often lost, which makes it 180 ms or more. |
| **Twice that gap, from 120 to 600 ms** | Chosen. Stalls that grow from 30 to 400 ms cause no takeover. A first stall of over 120 ms still does. |

A storm of 500 browsers a second for 20 s, at 5% loss, filled the origin's one core and caused no takeover. That was one run on a busy machine, whose links lost a further 6%.

A standby with children also waits to hear one of them, or it would take over whenever it was cut off itself. Children report every 300 ms, so that matters only with very few.
It also needs a frame that came after the last heartbeat. Without that, a standby that was parted in a break took over, and ended the broadcast when its own pipe closed.

## Faults that are not silence

| Fault | Sign | Before | Now |
|---|---|---|---|
| The disk hangs | Its oldest write has taken 1 s, and half as long again as our own slowest | 1.75 s behind the feed, and a keyframe | A still of 1.2 s |
| The origin hears nothing | It says that its children and its partner all fell silent 450 ms ago | A still of 1.4 s, while its echoes went stale | 0.2 s |
| Its input ends | It says so, and ours goes on for 0.5 s | 1.75 s behind the feed | |

The stills are the longest in the `hostile` tests, on a simulated network with no loss.

A full uplink shows as choked in only about a quarter of ticks. Two viewers on 1.8 Mbit/s played 61 generations of 280, and nobody took over. That sign is now held for a second.
