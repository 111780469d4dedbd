# 1154. Sockets are held briefly

## The problem

A browser held its socket for 13 s: 1.2 to measure its uplink, four announcements 2 s apart, and 3 s of lingering. With 20,000 descriptors a process took 1,450 joins a second, with half of its cores idle.
Browsers outside the swarm called every 20 s or sooner, and so never let go.

## Newcomers

Above 667 joins a second, a browser's first announcement is its last. The answer says for how long it will be named: as long as keeps 4,000 on offer, and at least 0.8 s. It closes 1 s after that.
By that arithmetic it holds a socket for about 3.3 s at 4,444 a second, and 4.4 s at 2,000. It also makes three announcements fewer.

We feared that newcomers would be left with unused room. In the simulator, with 900 browsers in 10 s, a panel of 100 and the limit scaled so that the time is 0.8 s:

| Named for | `served`, seeds 1 and 2 | Median join, s |
|---|---|---|
| 6 s | 0.9836, 0.9828 | 2.72, 3.07 |
| 0.8 s | 0.9856, 0.9827 | 2.77, 3.00 |

## Those outside the swarm

Up to about 1,000 of them are treated as before, since a small queue should move at once. Beyond that, one that has a picture or has waited 8 s is told to ask again in 30 to 60 s, and so closes its socket.
One that lives on a lease asks only when a renewal opens a socket anyway. One that allows no peers stops reporting, since its renewals say the same. The dashboard's sample is left alone.

The price is that a long queue takes up to a minute to fill a swarm that suddenly has room.
