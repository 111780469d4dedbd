# Relays are viewers who are believed

## The problem

A fast machine that joins as a viewer does little good. Its probe resolves only some 50 Mbit/s, a
tracker counts no claim above 16 streams, and a random draw among thousands seldom finds it. Those
limits are there to make lying useless, and should stay.

## How to be believed

Proof by delivery needs no secret, but a tracker cannot see delivery, only other strangers' word for
it; and it would ramp up while the crowd waits. Listing relays at the origin needs a restart, and
tells separate trackers nothing. A [pass](62-tickets.md) from the origin convinces all of them at once.
Only that was built.

## Measured

`scenarios/extra/overload-relays.toml`, 8,000 viewers and fifteen 1 Gbit/s relays, simulated:

| Version | Seed | `served` | `on_time` | Join, p99 |
|---|---|---|---|---|
| First | 1 | 1.0000 | 1.0000 | 2.8 s |
| With the first guard against boasting | 2 | 0.9970 | 1.0000 | 15.1 s |
| With the three cures below | 1 | 1.0000 | 1.0000 | 4.5 s |
| As shipped, on a later core | 1, 2 | 1.0000 | 1.0000 | 2.9 s |

The first version passed at once, with each relay sending 680–740 Mbit/s to about 4,600 children, and
that hid three faults. They showed in a small swarm: 150 viewers with 2–8 Mbit/s, then 250 with 0.5–1,
and **one** 1 Gbit/s machine.

| The machine | `served`, by seed | `on_time` |
|---|---|---|
| None | 0.70, 0.68 | 1.00, 1.00 |
| An ordinary viewer | 0.73, 0.72 | 1.00, 1.00 |
| A relay, as first written | 0.75, 0.78 | 1.00, 0.90 |
| A relay, as shipped | 1.00 in each of six | 1.00 in each |

1. **It talked itself down.** In seed 1 the viewers' uplink estimator had cut it to 50 Mbit/s within
   ten seconds, and an estimate climbs only as far as it is used. Relays no longer use that estimator.
2. **Viewers would not lean on it.** They spread their lanes thinly, so in seed 2 it leased a quarter
   of its lanes while the viewers, admitted on its strength, overloaded each other. Trackers now say
   which suppliers are relays, and a relay's lane costs an eighth of a viewer's.
3. **It depended on its own children.** With one seat's share from the origin it took most of the
   stream from viewers, and fell seconds behind along with them. It now gets six seats' share.

The three were mended together, so their separate worth is not known. A fourth showed afterwards:
in two seeds of six the origin had missed the relay's pass, and the relay ran 0.85 s behind instead of
0.43 s. On a free stream it now goes on showing it.

## A relay that overstates its link

The same swarm, with `--cap 1Gbit` on a 100 Mbit/s link. Rates are what it claimed about 20 s after the crowd came.

| Guard | Claim, Mbit/s | `on_time` |
|---|---|---|
| The viewers' estimator alone | 950 | 0.78 |
| Heavy loss resets that estimator | 113 | 0.95 |
| Heavy loss sets a ceiling at what got through (six seeds) | 60–68 | 0.95–1.00 |
| Children's votes alone; a cut goes to the geometric mean of limit and use (four seeds) | 94–111 | 0.9989–1.00 |
| As shipped: two bad periods in a row, and quick recovery (six seeds, a later core) | 91–129 | 0.9999–1.00 |

We expected the estimator to cope. But bursts at ten times the link's rate overflow its queue and leave
it empty again, so some child always sees no delay. Cutting to what got through then went too far,
since the link is idle between bursts. And one bad period was too little: newcomers filling their own
downlinks had a true gigabit cut to 114 Mbit/s in one seed of four, for a `served` of 0.85.

Not measured: a real relay at a gigabit. Over real sockets one has carried 48 Mbit/s to 67 viewers on
one machine. The vote on long queues has only a unit test, since the lab's relays have 50 ms buffers.
