# 5255. The wire's cost

**The goal was missed.** For apps alone, `wire_cost` is still 1.23, against a goal of 1.19 and a roofline of 1.116. Nothing was changed.

## Where it goes

Simulated: 300 viewers at 2 Mbit/s with the final's loss and faults.

| Part | Running total |
|---|---|
| 105 bytes of headers on a block of 1,175 | 1.089 |
| 5% loss | 1.147 |
| Packets that were not needed: 3.3%, of which 2.4 are overshoot and 0.4 dependent | 1.186 |
| The rest, by subtraction: reports, manifests, handshakes and blocks that are not full | 1.229 |

So headers, loss and waste alone are at the goal.

## Attempts

One run each, and noise is about 0.003. The first group is of prototypes, from 1.226. Starred rows only charged fewer bytes.

| Change | `wire_cost` | Why it was not taken |
|---|---|---|
| Blocks of 1,295 bytes | 1.218 | Packets of 1,400 bytes need a way to find and leave paths that cannot carry them |
| Coefficients of four bits | 1.216 | It gains nothing once one browser watches, since those are then used already |
| A status 10 bytes shorter* | 1.218 | No such format has been written |
| Those three, with half the routine reports* | 1.193 | |
| A tag of 8 bytes* | 1.218 | Weaker authentication |
| Seeds for coefficients*, or half the routine reports | 1.226 | No gain |

| Setting, from 1.229 | `wire_cost` | `ready_s.p50`, from 0.76 |
|---|---|---|
| `sender.mixing.target=0.005` | 1.229 | 0.79 |
| 33 lanes: `parents.spare_lanes=-0.6` | 1.220 | 0.82 |
| 32 lanes: `parents.spare_lanes=-1.7` | 1.213 | 0.88 |

Fewer lanes trade overshoot for delay at every hop, which [entry 107](107-a-small-origin.md) found to add up in a deep swarm.

**What stands in the way.** No one change gains over 0.016. The goal takes three changes of format at once, and two of them are void in any audience that has a browser.
