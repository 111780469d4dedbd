# Links with a limit of their own

## The problem

The scheduler assumed that a supplier can send its whole uplink down any one link. Between two browsers at
5% loss it cannot: 1,223 kbit/s at a round trip of 30 ms, 413 at 100 and 219 at 200. The first 16 real
browsers played 59% of generations. The lab's model collapsed likewise, so the work was done there, on
16 tabs (*crowd*) and on `club.toml` with 80% tabs. The core was changing at the same time.

| Step | Crowd, `served` | Club, `served` | Club, median join |
|---|---|---|---|
| No change | 0.29–0.79 | 0.46–0.65 | 17–27 s |
| A limit for each link; near suppliers | 0.97 | 0.81 | 14.7 s |
| One probe train of 10; fewer reports; asking neighbours later | 0.99 | 0.86 | 12.2 s |
| A 3 s trial before a supplier is dropped | 0.99 | 0.88 | 11.5 s |
| Let the past go | 0.98–0.99 | 0.94 | 5.8 s |

The crowd is the mean of 4 to 12 seeds and the club of 2 or 3. The last crowd figure leaves out one
seed that served 0.65 both with and without the change.

## What was chosen

**The receiver works the limit out** as a window of 1/√loss packets each round trip, which is within 20% of the
measurements. It leases 70% of that and pulls from the rest. Leasing 55% or 85–90% moved `served` by 0.02 at most;
it became 80% with [entry 43](43-neighbours-as-trackers.md).

**One probe train.** Longer trains measured the browser's window and not the uplink. Newcomers seemed to
have half of what they had, and were queued.

**Let the past go.** This was the largest gain after the limit, and was not foreseen. A joiner chased its
first keyframe for seconds, oldest first, while the live generations went unrepaired. A tab now gives up on a
keyframe half a second after the next, and on everything before it. Sixteen real browsers went from 99.1–99.7% played and
pictures up to 10.7 s old to 100% and 7.5 s.

**Hand over early.** The player buffers half a second anyway, so a tab plays that much before its delay.
The median first picture in Chromium was 3.5 s before, in a 60 s run, and 2.8 s after, in a 90 s run with more reopened tabs.

**No earlier keyframe.** The model saw no difference. In Chromium, one run each, the median first picture went from
3.9 s to 3.2 s and generations played from 99.1% to 99.8%.

**Nearness.** With the native weights, a storm of 2,800 served 0.70; with tabs' stronger ones, 0.79.

## What did nothing

Three more suppliers. Preferring links with more room. More hysteresis. Reporting the least recent delay
rather than the latest, so that a channel's queue is not taken for the uplink's. Tabs that always listen
for offers gained 0.1 s in joining, which is not worth a connection for each.
