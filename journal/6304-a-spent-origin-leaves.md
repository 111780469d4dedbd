# 6304. A spent origin leaves

**The problem.** An origin whose input had run out was still running 20 s after its standby had taken over, which broke P45. There were four causes.

| Cause | Now |
|---|---|
| It waited 8 s for its viewers, and only then 10 s to see whether the other's input would end too. | Both count from the end of its input. |
| It waited to have all of the other's recording, though it would lack the rest of the match anyway. | It waits only until the other has all of its own. |
| Its ledger kept seeding ready for every viewer that its tracker had admitted, which could leave backfill only its least share. | An origin that seeds nobody lends the copy half of its cap. |
| The other's requests for more waited behind its own batch, at its own small share. | Requests have a lane of their own, which goes first. |

We fixed the first two by reading, and the check still failed. The folders' sizes then showed that 14 MB of input had yet to cross, at 0.6 Mbit/s of an idle cap of 20.

**Wrong guess.** That is 3% of the cap, so we blamed the ledger alone. With that changed, the copy ran at 4.6 Mbit/s for 6 s, and then fell back. It moved 125 kB every 2.5 s: each round waited so long for its request that the pace had returned to its first limit.

The same held after every takeover in a crowd. So the old leader's input stayed on one disk for minutes longer than it needed to.
