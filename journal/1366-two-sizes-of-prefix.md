# 1366. Two sizes of prefix

**The problem.** Admission believes one viewer's demand from each /24 or /48. One IPv6 /32 has 65,536 of those, and 300 kept six newcomers of six out of a swarm with room.

| Option (only the last was built) | Why not |
|---|---|
| One share for each /16 or /32 | A national carrier would have one vote, and its demand would be ignored by shedding and seeding too |
| Move a block's excess to the doubted demand | The measured room then decides, and that has no reserve for busy scenes. A carrier's viewers would be let into the reserve |
| **Leave the excess out only where the measured room holds the reserve too** | |

A block is believed for two viewers, or a fiftieth of the prefixes that upload. We first took a fiftieth of all, which the liars swelled themselves, and still nobody got in. Real demand fills uplinks, so for an honest carrier the measured room is no more than the declared, and nothing changes. The tracker's unit tests have their whole audience in a few /16s, and pass unchanged. With 300 invented prefixes, all six newcomers now get in.

**What is left.** Votes are still by prefix. So a block whose invented viewers are most of the audience, and say that they lag or that their uplinks are full, still closes the gate.

**Not built: checks only at addresses that a tracker has vouched for.** A tracker could sign each browser's prefix, which stops a lying neighbour. But a caller by IPv6 can still name any IPv4 address, unless each browser also calls by a name that has only the other version. That is a second TLS handshake in every join, and two more names for every tracker. Known issue 18 stays.
