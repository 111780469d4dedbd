# 1303. The edge sends the rest

The edge was a last resort, so viewers were queued, shed or kept on a low rendition while its budget lay idle. In `league`, 71% of it did.

## Why phones on Wi-Fi stayed low

An app waited 2.5 s before it asked the edge, but was sent down a rendition after 2 s in the queue. It then could not climb:
it was a net supplier of the lowest swarm, whose queue counted viewers that the edge was already feeding.

## The rule

A member that the swarm cannot feed takes the stream from the edge, stays a member and goes on uploading. The tracker counts its
upload but no demand, and gives it lanes when there are some. It goes there in place of being shed, yielding or leaving as underfed.
Spare budget counts as room in every rendition, and stands in for admission's margin and its reserve for busy scenes.

Those with the least upload go to the edge first. The reverse was tried: a viewer on the edge is a late parent, so strong ones had
only 26 of their 45 lanes booked, and their lag spread through the swarm.

## Where the upload goes

In the last minute of `league`, the video on booked lanes came to 0.53 of viewers' uplinks before (a quarter of its size), and 0.77 after (full size).
With headers and reports that fills 0.87 of them, so little is left to gain.

Simulated at a seventh of the size and half the rates, seed 1:

| | `quality` | `offload` | `stalled` |
|---|---|---|---|
| Before | 0.850 | 0.263 | 0.0037 |
| The rule, with lanes overbooked by 1.04 | 0.949 | 0.380 | 0.0027 |
| And no lanes kept for classes of children, and a quarter of the penalty for lag | 0.942 | 0.377 | 0.0033 |
| And overbooked by 1.1 | 0.938 | 0.394 | 0.0034 |
| The rule, overbooked by 1.08, on a later build | 0.949 | 0.374 | 0.0046 |

So 1.04 stays. At a quarter of the size it gave 0.381, against 0.356 with none.

## At full size

Simulated once, on seed 1, with [1304](1304-a-budget-that-binds.md) and [1305](1305-the-budget-after-a-lost-server.md). No other seed or audience was run at this size.

| | Figure | 0.4 | Now | Wanted |
|---|---|---|---|---|
| `league` | `quality` | 0.797 | 0.925 | 0.93 |
| | The same on Wi-Fi phones | 0.44 | 0.906 | 0.9 |
| | Shed | 34 | 0 | 0 |
| | `offload` | 0.476 | 0.472 | 0.50 |
| | `join_s.p99` | 4.4 | 5.4 | 3 |
| `league-tight` | `quality` | 0.526 | 0.609 | 0.70 |
| | `edge_peak` | 0.40 | 0.70 | |
| | `join_s.p99` | 5.0 | 7.2 | 4 |
| `league-faults` | `served` | 0.945 | 0.984 | 0.995 |
| | `quality` | 0.747 | 0.716 | 0.9 |
| | Shed | 76 | 1 | 0 |

## What failed

A viewer that the tracker turned away at first asked the edge at once, and took the rendition that it had room for. Beside a tight edge that sent
strong uploaders down, a moment before their uplinks were measured. A cut-down `world-ladder` fell from a `quality` of 0.898 to 0.788.
Now one that may pay its way waits as before, unless the edge has room for its rendition, and that run gives 0.894.

A member whose line another download had filled needed repairs, took that for a shortage, and went on the edge, where TCP did worse than its parents had.
The soak's seed 2,000,823 then missed an `on_time` of 0.99 in 6 draws of 10, against none before. Now a strained line is no shortfall, and slow fetches
send a member back to its parents: none of 10 misses, and the mean is 0.997 against 0.995.
That at first let newcomers past admission beside a dead edge, and earlier viewers played 0.89. So only one that the edge has fed is let in for its upload, and it books unasked only where parents have plenty.
The test of that missed on its seed 2 in 4 draws of 10 before all this, and in 5 after. It is now a rate over six seeds, and seed 1 must still pass. That fault fails both parts.

Relays are still as busy as viewers. Making their lanes the dearest gave an offload of 0.65 or more with 80 apps and two relays, but a swarm with a small origin and a relay
then played only 0.985 on time, and a relay that overstated its uplink was no longer found out. That is in `b6188d7c`, in `viewer/parents/bookings.rs`.

The deciding code grew, and has five more tunables. The cutoff, shedding and the queue could not go, since they are what is left when there is no edge or it is full.
