# 5051. Three ways past the edge's budget

[4800](4800-one-budget-and-no-shares.md#what-is-left) argued three ways for parted origins to overspend. Each was then run, and each was real.

| Way | Test | Before | Now |
|---|---|---|---|
| A rush as the origins part | `a_rush_at_the_moment_of_a_parting_keeps_to_the_edges_budget` | 1.05 of the budget | Within it |
| A disk that is rolled back | `serve/old_disk_takes_half_of_the_edge.py` | It took half | It takes nothing |
| A `serve` server on a new disk, with TCP and no UDP | The same case | It took half | It takes nothing |

## The rush

It was wider than argued. A parting is noticed only after 600 ms, and the leader then halved what *it* knew to be free, while the standby halved more.

So the leader keeps to its part of a parting all the time. It remembers the totals that the partner may have had last, by the echo of its heartbeats, and grants no more than the least of those would leave it. That halves what is free once in each round trip and tick, so a full rush into an empty edge takes a few ticks longer.

Leases with no place could then never pass a half. So a partner also leaves a step of 8% beyond those that it was told of.

## The saved share

An origin that was switched off and one that was rolled back have the same disk, and a dead partner is as silent as a parted one. So no rule can give the first its share and deny the second.

| Option | Verdict |
|---|---|
| Trust the disk, and know a copy by its time of birth | What we had. A snapshot keeps that time. |
| Trust it for a minute after it was written | Not built. A rush fills an edge in less. |
| Note the boot's number in the file | Not built. A file system can be rolled back with no reboot. |
| **Keep the share in the machine's memory,** as [the catalogue's copy](../crates/control/src/survivor.rs) is | Chosen. It needs no thread and no dates. |

**The cost:** an origin that has been rebooted, or is in a new container, and cannot hear its partner, lets nobody new on the edge. It warns, and raising the budget on air lets them in. In return a lost disk no longer costs the share.

Under `serve` a match was new if its folder had no log. Now it is new if the catalogue, which both servers share, says that it has not begun.

A snapshot that includes the machine's memory still cannot be told from a pause.
