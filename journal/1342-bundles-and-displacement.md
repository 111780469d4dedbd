# 1342. Bundles, and displacing finished sockets

## The problem

After [1340](1340-what-kept-sockets-open.md), eight cores let in 84% of 4,444 a second, and the descriptors still ran out. We think that the first seconds do it: nobody has parents yet, so the first sockets close late, and those who are refused then never catch up.

## What was tried

All three are on the branch `gateway-bundles`, and were timed only together.

| Change | Commit |
|---|---|
| A busy server asks pages to gather their signals for 100 ms, into one message. In a small storm, segments from each browser fell from 49 to 39, and the median join rose by 0.15 s | `b0534a2e` |
| A full port resets a socket 0.7 s after its time on offer, rather than refuse a newcomer | `e8406354` |
| The first limit is 700 callers a second for each thread, and rises quickly until threads are 70% busy | The same |

The columns are from two virtual machines. The host held up the run in brackets.

| | Without | With |
|---|---|---|
| One core, of 800 a second | 570, 625, 625 | (573), 687, 619 |
| Four, of 3,200 | 2,759, 2,780, 2,800 | (2,448), 2,616, 2,662 |
| Four, of 7,500 | | 2,578 |
| Eight, of 4,444 at 5% loss and 100 ms: `joined` | 0.836, 0.841, 0.853, in 30 s | (0.632, in 90 s), 0.931 and 0.745, in 40 s |

## Choice

We kept none. The best run was the best that we have seen, but another fell to 1,200 joins a second by its end. Each browser in it sent 31 signals, against 23.
Most likely a server that is behind resets parents whose offers are still on their way, so that their children ask again. Running out of descriptors is a crude limit, but a stable one.
Displacing only while no work waits would be the next thing to try.

Bundles showed no gain here, where the kernel's work of receiving is charged to the sender. With a real network card they might.
