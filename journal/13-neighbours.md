# Neighbours and churn

**The problem.** Half a percent of viewers fail every second, so each loses a supplier every quarter
of a minute, and must not notice. And a mesh built in order of arrival can grow deep.

## The design

- **No standbys.** A dozen suppliers carry under three lanes each and would give more. When one has
  been silent for 0.9 s its lanes move to the others in one round trip, and a new one is found at
  leisure. Links that carry data are known to work; idle ones would not be.
- **Lanes follow delivery.** They drift to suppliers that are lightly loaded and whose packets come
  in time and are of use. A group that fed only itself would deliver dependent packets, and lose them.
- **Strong viewers go next to the origin.** It invites them when they advertise, and drops its weakest.
  Claims count only up to three streams, so boasting does not beat being honestly strong.
- **Nearness** is the round trip to the origin: viewers alike in that are six times likelier to be
  matched. It needs no map of addresses.
- **Without a tracker**, suppliers refer a child to their own suppliers, and introduce the two.

## Rivals

`anywhere` ignores nearness. `any_seat` gives the origin's seats to whoever comes first. See
[entry 10](10-scheduling.md) for how they are built.

| Scenario | Design | `served` | `on_time` | Join p99, s | Ready p50 / p99, s | Delay p50, s | Dependent / overshoot / late or unplayed | Wire cost | Queue p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| `calm` | shipped | 1.0000 | 1.0000 | 3.21 | 0.90 / 1.62 | 1.94 | 0.1 / 1.7 / 0.4% | 1.219 | 102 |
| `calm` | `anywhere` | 1.0000 | 1.0000 | 3.83 | 0.93 / 1.65 | 1.98 | 0.1 / 1.7 / 0.4% | 1.219 | 101 |
| `calm` | `any_seat` | 1.0000 | 1.0000 | 3.12 | 1.02 / 1.73 | 2.04 | 0.4 / 1.7 / 0.4% | 1.221 | 97 |
| `storm` | shipped | 0.9996 | 1.0000 | 5.98 | 1.06 / 1.82 | 2.21 | 0.2 / 1.7 / 0.6% | 1.223 | 109 |
| `storm` | `anywhere` | 0.9999 | 1.0000 | 4.95 | 1.06 / 1.82 | 2.21 | 0.2 / 1.7 / 0.6% | 1.223 | 109 |
| `storm` | `any_seat` | 0.9999 | 1.0000 | 5.42 | 1.26 / 2.00 | 2.38 | 0.7 / 1.5 / 0.6% | 1.228 | 105 |

**We expected both to matter far more.** A supplier needs only its first few packets to start pushing,
and gets them from the quickest of its dozen suppliers, so the slow paths and the deep ones are hidden.
Strong seats save 0.1 to 0.2 s. Nearness saves at most 0.03 s, and the slowest joins
move either way; it is kept because it costs nothing and keeps traffic within regions. We had also planned to rewire the mesh continually against
depth, and never needed to: churn does enough. Ten suppliers or sixteen changed nothing beyond noise.

## The origin's reserve

With nine tenths of its cap leased, the origin had too little left to rescue a generation that nobody
had completed, or to serve the start of a new epoch: a test of restarts took 4.4 s. It now leases three
quarters as much. In large swarms that makes no measurable difference to delay.

## Small swarms

Five viewers cannot each have a dozen suppliers, so leases grow thick, and the origin gives most to
the strongest, who must hold a whole generation to carry the rest.

Two faults showed only there, in 32 seeded swarms of 5 and 25 viewers with barely enough upload:

- A starving viewer asked for more than it had been offered, because each new status hid the pulls
  still in flight. Its suppliers took it for a hog and cut it off, with most of their upload idle.
  `on_time` was as low as 0.79. It now counts what is in flight.
- Viewers favoured strong children as the origin does, which held weak ones to four lanes for no reason.

After both, 31 of the 32 have `on_time` over 0.99. The other has 0.98: it has less upload than its
viewers need, and a sixth of them are queued.
