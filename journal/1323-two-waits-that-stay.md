# 1323. Two waits that we traced and did not remove

All figures are simulated.

## A weak crowd waits for its own first members

Its first members fill the best rendition on the origin's cap alone. That rendition then has [the first call on the cap](782-a-crowd-took-the-cap.md), and the rest of the crowd is kept out of the lower ones.
We tried keeping a part of the servers' upload from those who come to a better rendition.

| `a_weak_crowd_waits_for_itself.toml`, five to ten seeds | `served` | Cost |
|---|---|---|
| As it is | 0.88 | |
| 70% is kept while its viewers are new, with [no doubt of new claims](1321-doubt-only-bold-claims.md) | 0.98 | Under `soften`, another crowd was served 0.50, for 0.65. |
| Half is kept while they are new, with that doubt | 0.90 | |
| Half is kept from all who have had no picture, with that doubt | 0.94, and two seeds of six under 0.93 | Early viewers' `quality` in `crowd_lowers_the_rendition.toml` is 0.94, where 0.96 is asked. |

None is on the main line. The last two are on the branch `s3-swarm-reserve`. The second row, with `soften` exempt, is the one to try next.

## Latecomers wait beside idle upload

In `latecomers_wait_beside_idle_upload.toml`, viewers declared 3,200 lanes before the origin paused, and 1,600 at the end of that pause. Some uplinks of 10 Mbit/s were estimated at 40 kbit/s.
A viewer that sees a queue cuts its estimate to the rate that it is delivering, and with no stream that is next to nothing. We take those queues for their households' own uploads.

Not cutting while under 150 kbit/s is sent kept the sum up through the pause, on the one seed that we logged. But it fell as soon as the stream was back, and latecomers were served 0.83, against 0.87 without that rule, over ten seeds. We took it out.
Much of the upload that the lab calls idle there is probably what viewers yield to their households on purpose.
