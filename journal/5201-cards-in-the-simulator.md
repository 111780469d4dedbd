# 5201. Cards in the simulator, and the slowest joins

All figures are simulated. The simulator's browser now drives the page's own `Posts`, and its tracker answers by the shipped `Mailbox`. A card takes 10 ms to make.

## What the model found

| Sign | Cause | Outcome |
|---|---|---|
| Ten browsers that came just as thirty left were told for good that they had no path | A departed parent's card is still dealt. Its silence was taken for a strict NAT, which an answered offer could never cause | A card's failure counts only against a NAT that is suspect already |
| In a rush the origin left 3 of its 25 Mbit/s unused | It counted each introduction when it was said, and again when the reply left | `Prepaid` |
| 46% of calls through the tracker fell back to signals | A parent offered four cards, and is named a dozen times at once | Twelve cards |
| Thin lines on an edge were served 0.81, for 0.85 | The model's first request for the time waited for TCP and TLS, so its round trip hid a full line. A real core asks after the page's own POST | The model follows the page |

`tabs_downlink_falls` missed in 20 runs of 190, on three of its 24 seeds. A browser now joins 0.16 s later, which moves its samples of the downlink, and other draws of one seed keep that phase.
Over 720 seeds it missed 15 times before cards and 18 after, and stalled 0.0105 and 0.0108. So its further draws now take new seeds, with the same falls, limit and rates.
`requests_at_10` had one seed, whose path barely carries 10 Mbit/s, and its draws were all alike. That seed fell from 0.95 to 0.74. Of 200, 10 were under 0.9 before and 12 after, with means of 0.987 and 0.983. It now takes new seeds too.

## Cards do not make `tabs` quicker

The first 20 s of its rush, seeds 1 and 2. It leaves out the page's download, during which a real page makes its cards.

| | `served` | Join p50, s | p99 |
|---|---|---|---|
| 0.6.0 | 0.985, 0.990 | 2.49, 2.30 | 8.3, 7.6 |
| **Cards** | 0.980, 0.987 | 2.45, 2.35 | 8.5, 7.8 |
| If the first POST could carry the cards, before `Prepaid` | 0.987, 0.990 | 2.29, 2.05 | 8.1, 7.5 |
| A sketch, in which cards cost nothing and a parent heard at once | 0.996, 0.998 | 1.88, 1.79 | 6.8, 6.4 |

**The goals of 1.6 and 4.5 s are missed, and `served` is a little lower than it was.** A link opens 0.2 s sooner, and admission comes 0.2 s later: cards are made between two POSTs.
At 111 joins a second this is no rush to the tracker, so every parent listens. Each browser made over twenty POSTs, and the origin spent 15 kB on it, which is no less than before.
With no edge, the model still takes the handshakes for its round trip to the tracker, which a real page does not. What that costs is not measured.

## The slowest 1%

Nearly all came in the rush's first six seconds, when 75 viewers become 600. By a trace of each viewer in each second:

- A viewer is owed the stream from the first keyframe after it asks. Those of the first two seconds were admitted after 1.3 to 2 s, and then held only 15 to 25 lanes of 34 for two more.
- So the generations that they are owed exist whole at few others. Only a whole one can be pulled, and only from what pushes leave idle.
- Later newcomers never fetch those generations, yet they are most of the parents on offer, and their bookings fill the holders' uplinks. The slowest replace a dozen parents.

Half of the estimated upload lay unused five seconds in, at viewers who held nothing that was wanted.

The first 10 s of the rush, seeds 1 and 2:

| | `served` | Join p50, s | p99 |
|---|---|---|---|
| As it is | 0.962, 0.938 | 2.71, 3.08 | 8.5, 8.4 |
| A pull of backlog over 1.5 s old overtakes pushes, as a late one does | 0.972, 0.963 | 2.73, 2.93 | 8.0, 8.3 |
| The owed past is given up after 3.5 s | 0.949, 0.933 | 2.87, 3.08 | 8.1, 8.5 |
| Newcomers book 70% of an uplink, for 84% | 0.942, 0.915 | 2.99, 3.32 | 8.9, 10.1 |
| Admission does not doubt new claims | 0.952, 0.950 | 2.82, 2.96 | 8.8, 8.5 |

Only the second row gains, and on a third seed too: 0.950 for 0.934. **It is not shipped.** It lets newcomers take up to 30% of an uplink ahead of those who are watching, which
`what_came_before_the_child_joined_is_never_late` forbids, and we have not measured what that costs a full swarm. It is one more arm in `Sender::on_pull`.

Not tried: naming to a newcomer some parents that were admitted before it asked, and letting those who share a gap pass parts of it on.
