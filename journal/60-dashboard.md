# The dashboard rides on adverts

## The problem

The origin talks to a few dozen of what may be 400,000 viewers, and must say how all of them are
doing without its cost growing with their number.

## Choices

Only the first was built. Each viewer already advertises to the origin's tracker, at an interval that
the tracker stretches to bound its own cost, so seven more bytes there are a sample for free. A report
sent with some probability would have added packets and a second rate to control. Sums passed up the
mesh would count a viewer once for each of its dozen suppliers.

A sample holds differences since the last one, not rates. Viewers whose room changes advertise more
often than others, and a mean of rates would lean their way.

Admission's own count of the queue covers only the waits that this tracker hands out, which with
separate trackers is an unknown part. So viewers say how long they have waited.

The page draws its own SVG. A plotting library would have had to be committed, or fetched by `cargo build`.

## Measured

`crates/lab/tests/simulated/match_day.rs`: 400 simulated viewers, 5% loss, means over 15 s, seed 1. Each cell is
shown / true.

| | First try | Clock corrected | Waits told ahead, no separate tracker | The same, two |
|---|---|---|---|---|
| Watching | 261 / 261 | 261 / 261 | 262 / 259 | 263 / 263 |
| Queue | 127 / 139 | 127 / 139 | 148 / 141 | 139 / 137 |
| Median delay, s | 2.11 / 1.90 | 2.05 / 1.90 | 1.96 / 1.93 | 2.46 / 2.39 |

With 60 of 100 viewers on downlinks too slow for the stream, the share on time was 0.587 / 0.587.
The swarm's upload was 1,251 / 1,278 Mbit/s. The core changed between the columns too.

- The delay read high because a viewer's clock errs late on purpose, by one trip to the origin. The
  origin now takes that off. Much of the rest was lag: delays were falling, and the dashboard is about
  five seconds behind. The test now compares it with the truth of five seconds before.
- The queue read low. Viewers ask less often as they wait longer, so the part not yet told keeps
  growing. They now tell their wait up to half-way to the next request.

## What it gets wrong

When every uplink was cut to 30% at 25 s, the true share on time fell to nothing at once, and the
dashboard stayed above 0.99 until 33 s. A generation is not missed until it is eight seconds old.

In one run the swarm admitted too many and broke down. The dashboard said that 360 were watching
when 273 had a picture: it counts who is admitted.

With 26 real viewers in a queue, the figure wandered between about 22 and 33.
