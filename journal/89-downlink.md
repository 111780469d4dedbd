# A line that is too slow

**The problem.** Loss made a viewer lease more lanes and pull more, and no viewer ever gave up. In `lines.toml` a tenth of the
audience has less downlink than the stream needs. Each was sent up to 8.8 times what its line carried, played nothing, and raised
the whole swarm's wire cost to 1.50.

## The design

The receiver owns the budget, so the receiver measures (`congestion/downlink.rs`, `circuit_breaker.rs`, `viewer/download.rs`).

- **No limit until the line saturates.** A standing queue is no sign, since any download causes one. Nor is loss. The sign is that
  most parents' packets arrive slower than they were sent, *and* evenly spaced, as they leave a link that is never idle.
- **The capacity** is then the highest delivery rate of the last two seconds. Leases and pulls share a budget that first drains the
  excess and then probes upwards. It is lifted after ten seconds without saturation.
- **A circuit breaker** (RFC 8085). Part of a stream is of no use. A viewer leaves once its line has put it 2.5 s behind, or 0.1 s
  if it is new, and says so. It tries again after 10 s, doubling to 60 s.
- **Other parts ask** `Download::capacity()`, which is `None` while the line has carried all that was asked of it.

| `lines.toml` | Overrun p99 | Wire cost | Median delay, s | Homes' `served` |
|---|---|---|---|---|
| No estimate, seeds 1 and 2 | 8.73, 8.86 | 1.50, 1.50 | 2.8, 3.2 | 0.9994, 0.9995 |
| As first shipped (`3b9d44e`) | 1.10, 1.09 | 1.20, 1.20 | 2.4, 2.5 | 0.9997, 0.9997 |
| On a later core, needing 1.1 times the stream, seeds 1 to 3 | 1.07, 1.09, just over 1.1 | 1.20, 1.19, 1.20 | 2.7, 3.0, 2.6 | 1.0000 |
| As shipped, needing 1.15 times, seeds 1 to 4 | 1.06, 1.05, 1.04, 0.69 | 1.20 | 2.7, 3.0, 2.7, 2.9 | 0.9999 or more |

The bound is 1.1, so the margin is thin. The median slow viewer has about half of that. The tail is lines that can just carry a quiet
passage, and so run full for as long as it lasts.

Over 20 freshly drawn rough scenarios, the first version raised `served` for everyone *else* from 0.889 to 0.914, and cut wire cost
from 1.76 to 1.52. On a kernel-shaped line of 1.2 Mbit/s the viewer says so, is then sent under 600 kbit/s, and plays again by itself
when the line is mended (`crates/cli/tests/processes/lines.rs`).

## What went wrong

- **We were patient with newcomers.** Given a second's grace, they were flooded for longer: an overrun of 1.4 to 1.7 in a sixth of
  `lines.toml`. Most of a flood is the first second of catching up, before anything can be known.
- **Then we were too quick.** With no grace, 60 viewers on lines of 2.5 to 4 Mbit/s had `served` 0.949, less than the 0.961 that they
  had with no estimate at all. A tenth of a second gave 0.983: a line that is far too slow uses it up in one sample, and a
  marginal one has time to show its rate. With the higher need they now have 0.965. Never draining their excess gave 0.998, but an overrun of 1.28.
- **"Half of it is lost" blamed the wrong line.** That rule was for radio links, whose packets are never evenly spaced. It stopped
  viewers whose *parents* had been throttled, and 3 of 1,775 healthy tabs. It now also needs a level delivery rate (`8554a72`).
  The lab has no such link, so that half of the test for saturation is unmeasured.
- **A viewer could wait for ever.** We aimed the budget at 80% of the capacity at all times. That cancelled the probe, the line never
  saturated again, and the breaker never opened. The simulations looked better for it; the kernel test caught it.
  Now a viewer on the point of leaving asks for the whole stream, which settles the question either way.
- **A thin line looked idle.** At 200 kbit/s, control messages take a third of the time. Counting them between packets cut the
  worst overrun on a 500 kbit/s stream from 6.9 to 1.6.
- **The dashboard went blind.** Those who had left reported nothing, so it showed 0.97 played when the truth was 0.70. A viewer that
  has played now goes on telling the origin what it misses.

**Left.** On streams under 1 Mbit/s the slowest lines still see an overrun of about 1.5, since 24 packets take them two seconds.
A viewer that played and then left counts as shed, and against `on_time`.
