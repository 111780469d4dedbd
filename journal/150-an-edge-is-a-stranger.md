# An edge is a stranger with an allowance

## The problem

The guide says that an edge is not trusted. But whoever showed its key was outside the strangers' budget and the limit on unacknowledged
bytes, and came second only to the stream. That order does not protect the stream: the origin leases out what is left after all
else that it sends, so the more the edge took, the less the stream asked for. A cache that merely failed to cache would do the same.

The other way in is through an honest edge. The origin rations what it reads from a prefix, and nginx passed on whatever anyone wrote.

Real processes, a 2 Mbit/s stream, a 12 Mbit/s cap, 24 viewers in the swarm and, in the last three rows, four on the edge. One run each.

| Attack | Before | After |
|---|---|---|
| The edge fetches forty objects at a time | the swarm plays 42%; browsers wait 14 s | 100%; 0.5 s |
| The edge acknowledges nothing | 39%; no browser joins | 100%; 0.6 s |
| One address sends long requests through nginx | those on the edge play 97.3% | 100% |
| Sixty addresses with no ticket guess objects' names | nginx refuses 124 honest requests, about three in ten | none |
| One address misses the HLS cache with made-up queries | no harm seen | none |

## Choices

For the origin:

| | Against |
|---|---|
| Treat the edge as any stranger | A flood of downloads would then starve all who live on it |
| Put it first within the strangers' budget | Under a small cap that budget is less than one copy |
| **A token bucket of 1.25 copies, and a stranger's share beyond it** | A second cache competes with strangers |

For nginx, which counts a request against its limits before it can know that the name is good:

| | Against |
|---|---|
| Ask the origin first | Limits run before `auth_request`, and only once for each request |
| Signed URLs | A module, and a different one for each CDN |
| **Half of an object's key never changes, and is in the configuration** | Anyone who once had a lease knows it |

The half that does change is 32 bits, for five minutes, behind a limit of hundreds of requests a second. Only the chosen ones were built.

## Wrong guesses

- We first gave the edge the strangers' whole window and its own on top. The swarm was safe, but a stalled edge held all of it, and no browser joined.
- We expected refusals by nginx to stop the picture. Viewers asked again in time, so that attack is judged by nginx's log.
- The first attack through nginx had ten clients, and did nothing. It took 800 to crowd out the reading of honest requests.
