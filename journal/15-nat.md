# NATs: keep the open viewers for those who need them

**The problem.** Two viewers behind ordinary routers can be joined by hole punching. A viewer behind a
symmetric NAT can be joined only with an open one, and open ones are few.

## The design

A viewer learns its kind from how others see it: open if a tracker sees its own address, symmetric if
a supplier sees another address than the tracker does. Whoever names a supplier also tells that
supplier to punch ([entry 2](02-links.md)).

- Trackers match symmetric viewers with open suppliers, and open viewers with symmetric suppliers,
  whose upload nobody else can use. Others are offered open suppliers less, the more those are needed.
- An open supplier with a symmetric child leases to others only up to 55% of its uplink, and takes
  lanes back from them above 80%.
- A symmetric viewer is queued when the open viewers are spoken for.

Viewers that upload nothing are simply the weakest newcomers, and are let in while there is room.

## Rival

`no_matching` punches holes, but names suppliers without regard to NATs. See
[entry 10](10-scheduling.md).

| Scenario | Design | `served` | `on_time` | Join p99, s | Ready p50 / p99, s | Delay p50, s | Dependent / overshoot / late or unplayed | Wire cost | Queue p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| `homes` | shipped | 0.9999 (`carrier_nat` 1.000) | 1.0000 | 5.26 | 1.05 / 1.76 | 2.03 | 0.2 / 1.8 / 0.2% | 1.210 | 90 |
| `homes` | `no_matching` | 0.9981 (`carrier_nat` 0.987) | 0.9994 | 12.96 | 1.07 / 1.93 | 2.09 | 0.1 / 1.7 / 0.3% | 1.210 | 103 |
| `few-open` | shipped | 0.9888 (`carrier_nat` 0.927) | 0.9999 | 55.83 | 0.97 / 1.78 | 2.05 | 0.2 / 1.7 / 0.4% | 1.218 | 115 |
| `few-open` | `no_matching` | 0.8871 (`carrier_nat` 0.252) | 0.9506 | never | 1.04 / never | 2.08 | 0.1 / 1.7 / 4.8% | 1.289 | 200 |

**Wrong guess:** that matching at the tracker would be enough. In `few-open.toml` symmetric viewers
had a `served` of 0.70 with it. Every newcomer behind a NAT is sent to two open suppliers, to learn its
kind, and those leases alone took most of the open viewers' upload. Making way at the supplier raised
it to 0.89, and later changes to 0.93. What is left is a true shortage: 200 open viewers cannot quite feed 300.

Guessing a symmetric NAT's ports was not built. It takes hundreds of packets for each link.
