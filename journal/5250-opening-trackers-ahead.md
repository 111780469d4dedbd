# 5250. Opening trackers ahead

**The problem.** [Entry 1131](1131-a-swarm-for-each-tracker.md) opened one tracker ahead for each 25 copies of the cap, and took any stream to be 2 Mbit/s or more.
So 32 trackers of an 8 Mbit/s stream needed a cap of 6.4 Gbit/s, and the final's 500 copies of 250 kbit/s opened two of its 16.

| Option | Verdict (argued) |
|---|---|
| The operator says how many to open | An option, which a small cap could not honour anyway |
| One for each 4 copies, which is what seeding takes | A cap of 8 copies would open two, and have nothing for repairs, leases or the time |
| **Twelve copies for the first, and four for each other** | Built. Under 16 copies one opens, as before. 32 need 136 copies, which is 2 Gbit/s for three renditions of 8, 4.5 and 2 Mbit/s. |

The rule for large audiences is gone, since it never gave more than this. With so little to spare, the count now falls by a quarter, and not only by half.

**A rate that nobody has declared** is still taken to be 2 Mbit/s or more. A still picture before the match looks like a slow stream, and trackers that it opened would close at kick-off.

**The price.** A small audience with a large cap and many trackers is now split among more swarms, and the origin seeds each. That was not measured.
