# 227. One upstream budget

**The problem.** What a browser sends in order to watch can fill a thin uplink. That had been found four times, and fixed four ways:

| Rule | Applied when | Journal |
|---|---|---|
| Two handshakes at a time, six parents, no forwarding, no hurried reports | The stream is under 1 Mbit/s and the uplink under 220 kbit/s | [43](43-neighbours-as-trackers.md) |
| Acknowledgements come off what is leased | Always | [45](45-tabs-uplinks.md) |
| Pulls wait for a token bucket | The uplink is under 0.35 of the stream | [106](106-real-crowds.md) |
| Two handshakes at a time | An edge feeds it, and it cannot acknowledge twice the stream | [116](116-thin-lines-with-an-edge.md) |

The thresholds were fitted to data channels. By RTP an acknowledgement costs 8 bytes and not 75, and two of the thresholds did not know.

## The design

Acknowledgements, reports and handshakes may take 60% of the uplink, at the prices in the [links' profiles](213-link-profiles.md). What the first
two leave says how many handshakes may be under way. An uplink that is left fewer than four is *slim*: on a light stream it forwards nothing, and takes
thick leases from few parents. For a 450 kbit/s stream over data channels that works out at 218 kbit/s, where the fitted threshold was 220.

## Which parts matter

Each was switched off in turn. The figure is `served` for the thin viewers, simulated. Means of three seeds differ by about 0.01, and by 0.03 in the last column.

| | Ladder and edge, RTP | The same, data channels | 300 kbit/s stream, data channels, uplinks of 100 to 130 |
|---|---|---|---|
| The four rules | 0.889 | 0.908 | 0.57 |
| First draft of the budget | 0.891 | 0.899 | 0.54 |
| ...without thick leases | 0.894 | 0.902 | 0.47 |
| ...without a limit on handshakes before the uplink is measured | 0.850 | 0.806 | 0.54 |
| ...without any limit on handshakes, or thick leases | 0.841 | 0.781 | 0.25 |

We had hoped to delete the gentle join of journal 116, since by RTP it made no difference among 300 other viewers. Among 50 it is worth 0.04 by RTP, and 0.09 by data channel.

Over six seeds of the last scenario, two more of the old rules earned their place: few parents in reserve (0.590 against 0.563), and a gentle join for
any light stream (0.590 against 0.521). Holding back hurried reports did not (0.590 against 0.597), and went. So the threshold of 1 Mbit/s survives.

## Before and after

Small cuts of each scenario, three seeds unless stated. These runs also have [the new reasons](228-true-reasons.md).

| `served` | Before | After |
|---|---|---|
| `rehearsal` | 1.0000 | 1.0000 |
| `short` | 0.9995 | 0.9995 |
| `tabs` | 0.9979 | 0.9981 |
| `world-ladder` | 0.9716 | 0.9714 |
| Thin viewers with a ladder and an edge: RTP; data channels | 0.893; 0.909 | 0.898; 0.902 |
| Thin viewers of a 300 kbit/s stream: RTP; data channels | 0.966; 0.571 | 0.968; 0.572 |
| `thin-tabs`, nine seeds | 0.9827 | 0.9823 |

In `world-ladder`, `quality` fell from 0.867 to 0.858, and for its thin lines from 0.35 to 0.32. Twelve browsers on data channels missed promise 3 in 70 runs of 500, against 71.

We first let the budget limit handshakes and parents for every stream, which would have been one rule fewer. `thin-tabs` then served 0.9792, and 0.9806 once
handshakes could use what acknowledgements had yet to take. A heavy stream over narrow links needs many of them, whatever they cost.
So those two limits hold only for a light stream, and the first also while an edge covers the join.
