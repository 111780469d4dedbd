# Tabs did not know their own uplinks

**The problem.** When a crowd of 80% tabs lost its best uploaders (`scenarios/studies/tab-blackout.toml`), `on_time` was 0.957,
which broke the third promise. [We had concluded](43-neighbours-as-trackers.md) that the upload was simply not there,
and had tried only to shed differently. But those left had 3.4 Mbit/s each, and a calm swarm sent 2.6. Everything here is simulated.

## Where the rest was

We set each viewer's estimate beside its true uplink, in the seconds after the crash:

| Uplink, Mbit/s | Native: estimate, sent | Tab, before | Tab, after |
|---|---|---|---|
| 1 to 2 | 0.88, 0.95 | 0.69, 0.61 | 0.93, 0.83 |
| 2 to 4 | 0.92, 0.95 | 0.70, 0.73 | 0.96, 0.90 |
| 4 to 8 | 0.95, 0.95 | 0.90, 0.94 | 1.00, 0.91 |

There were two bugs.

- **A ratchet.** An estimate rises only when a burst outruns it. A tab slower than the stream keeps a reserve, and took that out
  of its pace too, so no burst ever could. One dip below 2 Mbit/s held a tab there for as long as it had children.
- **Overheads counted twice.** A node counted the browser's headers and acknowledgements only if it had a cap. So what it learnt
  from queues was already net of them, and it then subtracted them again. It offered the swarm a tenth less than it had.

Counting bytes by kind showed a third cost. A tab has 17 suppliers and reported to each every 300 ms. With its headers and its
acknowledgement such a report is 230 bytes, and together they were 5% of the stream. On a channel they now go half as often.
Those to the origin do not: a review showed that it would have noticed the loss of its children 0.9 s late.

The first 70 s, as the mean of three seeds. Each row adds to the last:

| | `served` | `on_time` | Median join, s | Wire cost |
|---|---|---|---|---|
| Before | 0.915 | 0.9945 | 5.8 | 1.52 |
| No ratchet | 0.917 | 0.9939 | 5.7 | 1.51 |
| Overheads counted once | 0.939 | 0.9966 | 4.7 | 1.52 |
| Fewer reports | 0.939 | 0.9968 | 4.6 | 1.49 |
| [Overdue pulls first](19-arrears.md) (four seeds) | 0.950 | 0.9987 | 4.2 | 1.48 |

Without the last row, one full run of three still shed viewers and had 0.983. With it none of four did, and the worst had 0.996.
Fewer suppliers gained nothing. The last row, and the column "after" above, also had the weak tab's reserve halved. Over full
runs that was no better (0.9957 against 0.9968), so it is not shipped.

## Jitter flatters a tab's probe

A tab keeps the quickest of up to three short trains, because a busy page can only slow one. Jitter can also speed one up. Under 40 ms of
it, tabs took their uplinks for up to 1.4 times what they were, too many were let in, and a storm with no disaster had
`on_time` at 0.966. A train's error now counts against it, as it always has for native viewers:

| Added to the gap | Jitter of 40 ms: `served`, `on_time` | `tab-storm.toml`: `served` | 10% loss: `served`, `on_time` |
|---|---|---|---|
| Nothing | 0.65, 0.966 ¹ | 0.75 | 0.69, 0.991 |
| **Half the error** | 0.70, 0.988 ¹; 0.70, 0.999 | 0.73 | 0.62, 0.998 |
| All of it | 0.74, 0.999 | 0.70 | 0.49, 0.998 |

¹ One seed, and before an ample origin rescued. The others are means of two or three.

Half keeps the promise in both hard cases, at a price in those admitted. Taking windows to be smaller under jitter did harm.

**Left.** The same jittery crowd, with uplinks of 0.9 to 6 Mbit/s for a stream of 1.2, does run out if a fifth of those uplinks then
fall to a quarter as the best ones crash. `on_time` is then under 0.9.
