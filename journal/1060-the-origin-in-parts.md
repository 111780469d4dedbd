# 1060. The origin in parts

## The problem

`Origin` was one struct of 16 fields, with methods in three files. Its `divide_cap` read and set the fields of the tracker, the lease server, the
signer and the seeders in turn. The loop that ran it was in the command-line crate, mixed with the status line and the reading of settings.
Neither many streams under one cap, nor trackers that grant leases on other machines, could be built on that.

## What was built

| Part | Owns |
|---|---|
| `Stream` | The signer, the seeders, the objects and failover |
| `Frontend` | The tracker with its cookies and passes, requests for the time, and leases |
| `Budget` | The cap, the uplink's estimate and the ledger |
| `Server`, in the `server` crate | The loop, and a `Pipeline` with one stream's input, log and gateway |

The first three exchange the values in `origin/exchange.rs`. The command gives a `Server` `Change`s, and takes `Event`s and `Snapshot`s.

## Choices

- **Calls that take and return values, not queues of messages.** With queues, each value would arrive a tick later, which changes behaviour. Then the
  split could only have been judged by statistics. The values borrow nothing, so a queue can be put between two parts later, and judged by itself.
- **The objects left the lease server.** A grant needs only the number of the next object and two keys, so `Published` carries those and no video.
- **The frontend gathers nonces, and the stream signs them,** since a tracker elsewhere must not have the key.
- **The budget takes a flat list of swarms.** Several streams can put theirs end to end.

## The check

56 small scenarios were simulated by 0.4.0 and by the split code: those of `audit/cases/swarm` and `audit/cases/viewer`, `club`, twelve mixes from the soak, and two
copies of `world-ladder` at an eightieth of its size, with tickets and faults of the origin. Among them 19 have browsers, 16 an edge, 10 a ladder, 3 a standby and 2 tickets.
Every report, but for the figures on the run's own time and memory, and every second of every series, is identical.

One trap was found by reading. Asking whether anyone waits for a lease also forgets those who have left, which changes how long the next refusal is remembered.
So the question must still be asked only while the audience is below the quorum.

## What is left

- The frontend still has the stream's key, to issue passes and to tag places. It needs delegated keys before it can run on another machine.
- A new child is accepted only if the frontend expects it, and that is asked at once.
- `SwarmShare::withheld` counts all earlier swarms in the list as higher renditions, and a swarm's weight is relative to its own stream. Several streams need both to know whose a swarm is.
- The simulator runs the three parts, but not `Server`.
