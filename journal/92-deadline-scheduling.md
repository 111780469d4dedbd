# Sharing an uplink: deadlines and fair shares

**The problem.** Nine rules shared out a parent's uplink. Five decided which pulls to serve, with three kinds of fine for asking too much.
Three decided who may lease, by ten thresholds between 0.55 and 1.00. Each had won some scenario, and nobody could say what they did together.
The textbook answer is earliest deadline first for the order, and weighted fair shares by priority class for the leases.

All figures are simulated. "Before" is `684a538`.

## Leases: one table of classes

Each child is in one of four classes. A class may lease until the load reaches its limit, and gives lanes back, largest lease first, once
the load is 0.05 above it. That is trunk reservation with pre-emption. Within that, no child holds more than its weighted share.
It replaced the yielding to children behind symmetric NATs, the claims on newcomers' lanes, and the separate handling of overload:
six numbers for ten, and one loop for three.

## Pulls: what was tried

The first design had one token bucket for all repairs, whose price fell as a pull grew later, and nothing else (`879a55a`, with each variant as a switch).
Over 12 studies and 19 freshly drawn scenarios, one seed each:

| Order of large pulls | `served` | `on_time` | Delay p50, s |
|---|---|---|---|
| Before | 0.980 | 0.994 | 2.55 |
| First come first served | 0.977 | 0.993 | 2.66 |
| Oldest generation first | 0.979 | 0.993 | 2.62 |
| Newest first | 0.976 | 0.993 | 2.79 |

Nearly all of the loss was in two scenarios, so we ran those on three seeds to find out why. Each figure is `served`:

| | `collapse` | `attacked-storm` |
|---|---|---|
| Before | 0.833 | 0.989 |
| Late repairs may overdraw the bucket, and each generation has a fair share of large pulls | 0.792 | 0.992 |
| And a late repair may be 12 packets, not 4 | 0.833 | 0.987 |
| That, without the share for each generation | 0.830 | 0.972 |
| That, and oldest first | 0.837 | 0.945 |
| With the share, and lateness as a step instead of a ramp | 0.829 | 0.988 |

So pure deadline order is wrong in two places, and both have a known reason:

- **Under overload it starves everything new** (the domino effect). Late repairs need a bounded share, which [entry 19](19-arrears.md) put at 30%.
- **Where generations travel by pulls alone,** as they do during a pollution attack, a generation must multiply before anyone can be late for it.
  Oldest first gives the uplink to what is already common. This is why BitTorrent sends the rarest first, and the share for each generation does the same.

**Wrong guess:** that a price which falls smoothly with lateness would beat a step. It did not, and it had a fault of its own. At a seventh of the price, the
bucket's burst was worth seven times as many packets. In a unit test a second's worth was accepted at once, and most of it expired in the queue.

## What ships

Repairs go earliest deadline first, policed by two buckets in the manner of RFC 2698: the idle rate, and 30% of the uplink for late ones. Large pulls are best effort,
with a fair share for each generation. Each child has one bucket, which is charged for refused pulls too, and that replaced all three fines.
The rule that only an ample origin serves late pulls first is gone: no origin does.

Over 30 scenarios, studies and fresh ones, on a seed not used above:

| | `served` | `on_time` | Delay p50, s |
|---|---|---|---|
| Before | 0.9774 | 0.9954 | 2.54 |
| One bucket, with the price | 0.9746 | 0.9955 | 2.53 |
| Two rates (`0bd6bbb`) | 0.9759 | 0.9953 | 2.55 |

This is a simpler design that does as well, not a better one. The one real loss is `slow-tabs`, 0.765 against 0.789 over four seeds, and that is the whole difference above.
Neither the natives' limit for newcomers (0.774 against 0.766, three seeds) nor twice the hysteresis (0.766) mended it. Its uplinks are about ten lanes, so every limit rounds to the same lane or two.
