# A budget that holds

## The problem

The origin never sees the edge's traffic, and the worst moments are those when everyone wants it at once: a join storm, or the collapse
of the swarm. The budget must hold in every ten seconds all the same.

## Choices

| | Against |
|---|---|
| Measure, and tell viewers a probability | Feedback takes seconds, and a collapse takes none |
| Give each viewer an equal share beforehand | 15% of the stream each is of no use to one who needs all of it |
| Each tracker grants a slice | Slices lie idle, and trackers would need the objects' keys |
| **The origin leases token buckets, and keeps a ledger of their worst case** | A round trip before the first fetch, and budget that is promised but not drawn |

Only the last was built. The ledger holds, for each ten-second window to come, the most that all leases could draw in it. A lease is granted only if it fits in
every one. A property test has viewers time their fetches as badly as they can. A lease begins at 5 s and doubles to 25 s, so a quick start
ties up little and a follower costs the origin little. One that is given back frees what it did not draw.

Priority is three thresholds, and nobody is ever evicted: starts are granted to 85% of the budget, newcomers with no path to 90%, and repairs and renewals to all of it.

## What it costs

Counting the worst case wastes some. In the lab, a storm of followers draws 0.84 to 0.87 of the budget, and the full `world-edge.toml`, with many short leases and thin lines that cannot draw theirs, only 0.52 while refusing 4,900 quick starts.
That is the main reason why its tabs join in 1.7 s. At a quarter of the size, with few refused, they took 1.08 s.

## Wrong guesses

- We keyed a lease by the viewer's token at the tracker. That changes when the swarm refuses it, which is just when it needs the lease, and its renewal was
  treated as a newcomer's. It now draws a number of its own.
- We leased the stream's present rate, and refused a renewal that did not fit. In a busy scene every holder asked for more at once, and `on_time` fell to 0.74.
  Leases now follow the mean rate, with two seconds of burst. A holder who cannot be given more keeps what it had, and newcomers wait until it can.
- With no edge, we let the origin's own port repair any viewer. On a slim uplink that took the upload which would have seeded the swarm, and a fault test got worse. It now serves
  only those who can reach nobody.
