# 1401. A cap that is booked but not sent

## The problem

With a cap of 15 Mbit/s, [some viewers of `make saturday` never played](1233-one-budget-for-many-streams.md), though the server sent only 71% of it. `saturday.py SWARMCAST 101935 15` showed it again in two runs of two.

## What it is

In each run six viewings had no picture. All had `--peers none`, so each needed a whole stream from the edge or the server. Both were full by their bookings.

- **The edge.** nginx limits requests, so a place on a stream of 310 kbit/s is priced at 1.72 Mbit/s. The budget of 16 held eight places, and twelve viewers needed one. After the kill it held five, since a lone server [grants only half of what was free](529-two-faults-in-the-keeping-of-places.md).
- **The cap.** In one second after the rush, the ten matches relied on 11.6 Mbit/s between them, from 0.9 to 1.4 each, whatever their audience. With room for a busy scene they asked for 18.0. Nothing was left for leases on the server's own port, which is where a cap of 30 has room.

The first guess, that the pool lost capacity in dividing it, was wrong: the shares came to 15.0.

## Options

| Option | Against it |
|---|---|
| Let those who wait have other matches' room for a busy scene | It is 3.4 Mbit/s here. But a lease cannot be taken back, so the next goal elsewhere would skip, which breaks the promise that a rush takes nothing from others. |
| Share that room by audience | The two large matches would gain under 0.3 Mbit/s each, which is less than a lease. |
| **Leave the queue, and say why** | They still wait. |

The first two were ruled out on those figures, and not built. The operator saw a cap that was half idle, and was told only to raise the edge's budget. The server now gives what is booked, and warns of `cap_booked`.
