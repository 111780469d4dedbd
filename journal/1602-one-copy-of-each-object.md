# 1602. One copy of each object

In the audit's `unacknowledging_edge`, a caller begins 100 downloads a second and never acknowledges any. The origin grew to 320 MB in 25 s, where 256 are allowed. 0.4.0 had passed.

Since [objects have several spans](1300-two-requests-a-second.md), each was put together for every request, and the response held that copy until it had been sent. At 8 Mbit/s a copy is four times as large, and anyone who has had a lease can ask for one.

| Option | Result |
|---|---|
| Make every span's objects as generations come (not built) | Most would never be asked for. |
| A cache in the gateway (not built) | It would need a lock, and a rule of its own for forgetting. |
| **Keep an object beside its first generation, from when it is first asked for** | Chosen. It goes when that generation does, and every clone of the store shares it. |

Under the same attack, the origin then used 76 MB.
