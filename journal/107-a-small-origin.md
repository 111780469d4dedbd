# A large swarm on a small origin

**The problem.** In `tabs.toml`, joins take over half of the origin's cap, which leaves the stream under three copies. From about 5,000 tabs on,
generations took ever longer, until hardly anybody played ([entry 96](96-one-websocket.md)). `short.toml`, whose three renditions share the origin,
showed the same in a milder form. There turned out to be two faults, and we found the smaller first. Every figure is simulated, on one seed.

## Dependent packets

A fifth of all packets were linearly dependent. We tried rules on 1,040 tabs behind 8.5 Mbit/s:

| Lanes to each of the origin's children | When a round of pushes goes | Dependent | `on_time` | Ready p50 |
|---|---|---|---|---|
| 8 | At rank 10, 12, 14 and 16, or after 100 ms (as it was) | 18.8% | 0.896 | 3.07 s |
| 33 | The same | 18.0% | 0.592 | 5.14 s |
| 4 | The same | 13.4% | 0.975 | 2.40 s |
| 8 | The same, but after 300 ms | 11.4% | 0.997 | 2.74 s |
| 4 | At rank 6, 13, 20 and 26, or after 100, 300, 500 and 700 ms | 1.6% | 1.000 | 2.21 s |
| 4 | **As it was, but each viewer adapts the time** | 3.8% | 1.000 | **1.16 s** |

We expected whole generations to a few children to mix best. They did worst: everything then hangs on one or two links.

The fifth row looked like the answer, until we ran it where the origin is ample. There it took ready p50 from 1.07 to 2.09 s (`storm.toml`), and from 0.64 to
2.17 s among 150 tabs. No fixed rule suits both. But a viewer sees the result of its parents' haste, as its own dependent packets, and its parents see the
same. So the hold is now an integral controller with a target of 1%, between 35 and 300 ms. It replaces the flag by which a large origin said that the hold
could be short, and in the rehearsal it took the median delay from 1.75 to 1.41 s.

Four lanes each did harm in small swarms, where the origin then fed the weak too: a burst from the encoder went from `served` 0.998 to 0.855. So leases are thin only
while the children are at most an eighth of the audience. Viewers also lease 34 lanes again, and not 33. That costs 0.009 of `wire_cost`, and in a deep swarm every hop waits for fewer pulls.

## A queue at the origin

The whole of `tabs.toml` still served only 0.72, with dependence at 3.6%. A variant that was meant to help showed why: with a smaller reserve at the origin, the lag went straight to 3.1 s
and stayed there. That is one second, plus the two after which a push expires. The origin had 18 generations waiting.

Repairs go ahead of pushes, with whatever the leases leave. On data channels a lane costs a tenth more than its price, so they left less than was reckoned. Once the origin's children pulled enough,
the pushes never caught up. Everybody was then late, which made them pull more.

| First 110 s of `tabs.toml` | Ready p50 | `wire_cost` | Elsewhere |
|---|---|---|---|
| Repairs first | 3.00 s | 1.546 | |
| **The origin pushes first** | 1.20 s | 1.511 | `short.toml`: `served` from 0.97 to 1.00 |
| Its children do too | 1.21 s | 1.509 | 80 viewers after a pause: `on_time` 0.91 |
| Everybody does | 1.08 s | 1.494 | `tight.toml`: `served` from 0.975 to 0.891 |
| The origin does, and its children feed each other before anyone else (`39826be`) | 1.26 s | 1.519 | 1,040 tabs: ready p50 from 0.98 to 1.29 s |
| That, and its children push first | 0.99 s | 1.470 | |

The last row is the best here. We left it out, since each of its halves does harm in smaller swarms, and it adds two flags to the wire. It is the first thing to try again for a lighter tab.

Pushing first also harms a small swarm after a pause, where the origin's repairs are a large part of all supply (`on_time` 0.96). Taking turns at one repair for four pushes gave 0.97. So the origin pushes first only
for an audience eight times as large as its children.

## Admission was making up for it

Tabs' upload had been discounted by 8%, and counted only after 2.5 s, to keep off a collapse that had another cause.

| Share counted, and after how long | `served` | `on_time` | Join p50 |
|---|---|---|---|
| 92%, 2.5 s | 0.840 | 0.9998 | 6.4 s |
| 92%, 0.5 s | 0.934 | 0.9998 | 4.4 s |
| **100%, 1.5 s** | 0.957 | 0.9997 | 3.4 s |
| 100%, 0.5 s | 0.963 | 0.9995 | 3.3 s |
| 108%, 1.5 s | 0.960 | 0.9996 | 3.2 s |

**Two bugs that the changes shook out.** A parent that had stood still for 3 s was allowed 4 s for every pull, since its round trip seemed that long. And a switch to a rendition with a shorter delay
could begin after the old one's keyframe, and so lose a second.
