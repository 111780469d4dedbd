# 247. The reserve that lay in shared lines

**The problem.** Swarms with no ladder [missed promise 3](241-the-soak-again.md) in long busy scenes, although their uplinks came to 2.4 times the stream. All figures here are simulated.

In one such scene, 74 viewers had 341 Mbit/s of uplink and offered 210. Nearly all of the difference was on lines with a TCP transfer, where a viewer kept about a tenth. We knew that, and had already tried keeping more.
It found more upload, admission spent it on more viewers, and the same scenes overran them.

What that attempt lacked was **when**. Upload that is always offered is always spent. Upload that is offered only while it is needed is a reserve, and costs the household least. Every viewer knows when that is,
from two signed figures: the stream's present rate, and the [contract](217-a-steady-price.md) that lanes are priced by. While the first is 5% above the second, a viewer keeps a share of what its line was seen to carry.

On the 83 swarms of 9,000 that have one swinging rendition of 2 Mbit/s, and transfers 30% of the time. `de5da8b8` has every row.

| | Under 0.99 | Under 0.97 | Not on time | `served` | TCP's mean share |
|---|---|---|---|---|---|
| As it was | 8 | 3 | 0.44% | 0.959 | 0.80 |
| The origin books by the scene's rate | 8 | 3 | 0.34% | 0.962 | 0.80 |
| That, and viewers keep 40% in any scene above the contract | 5 | 1 | 0.15% | 0.968 | 0.78 |
| The same, but it only speeds sending, and cannot be booked | 4 | 2 | 0.17% | 0.966 | 0.79 |
| Both, with 50% | 3 | 1 | 0.12% | 0.972 | 0.77 |
| 50%, with the origin as it was | 2 | 0 | 0.06% | 0.971 | 0.77 |
| 45%, from 10% above the contract | 4 | 0 | 0.11% | 0.965 | 0.78 |
| 45%, from 5% above, and the line is forgotten in half the time | 4 | 2 | 0.18% | 0.965 | 0.78 |
| **45%, from 5% above** | 5 | 1 | 0.16% | 0.968 | 0.78 |

The rows with a reserve differ by little more than chance, so we chose on other grounds. A half leaves no slack in the household's half. A margin of 5% keeps a constant rate from ever counting as busy: 100 runs of
twelve browsers gave the same figures as before. The change at the origin added nothing, and is gone. **The reserve has not been run against the kernel's TCP,** whose tests have a constant rate.

## A queue that was too long to see

We then wrote a test for the obvious danger, a line that really slows during a busy scene. It failed, and so did the same test with no busy scene. Behind a buffer of four seconds, a line that fell to a tenth
was flooded for good. Reports came back about packets older than the two seconds of history that we keep, so they gave no sample, and no samples meant a clear line. The estimate then rose again.

A report of a queue of a second or more now counts, however old its packet. The queue drains within 8 s, and the estimate is right again within 13.

## What is left

Four of the soak's remaining misses have an edge, and viewers who are queued for the swarm. In three of them those play from the edge, over one TCP connection that cannot carry a busy scene at 5% loss.
They are then told that their own connection is too slow, which is only half true, and stop for 10 s. The fourth sheds viewers while its edge is full.

With this and [entry 245](245-stepping-down-together.md), 8 of the soak's 5,000 miss at `e2d6c728`, where 19 did. The worst plays 94%, where it played 83%.
