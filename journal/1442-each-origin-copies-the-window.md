# 1442. Each origin copies the window from the other

**The problem.** A passive origin signs nothing, so a standby's log begins at the takeover. The usual reason for a takeover is that the machine with the first half has gone.

| Design | Judgement |
|---|---|
| Ask whichever origin made a run | It costs nothing, and fails in just that case |
| The standby signs and logs its own feed too | Two runs for every moment, with other numbers than those in viewers' memories, and signatures on video that was never broadcast |
| **Each asks the other for the records that it lacks** | One more copy of the stream from the cap, and disk for the window |

The request lists how far it has each epoch, so it needs no state, and a machine that comes back empty gets its own runs back. It asks twice a second, by HTTP, sealed.
Objects are named by generation numbers and cut by the same rule, so either origin can answer for any, and a cache holds one copy.

The copies are in a folder of their own, unsynced, so `verify`, `export` and the choice of the next epoch never see them. They are deleted at three times the disk's floor, before the log is trimmed at twice.

Only one origin grants leases at a time: the active one, or with neither active the first, unless it is still catching up. While the two cannot hear each other, both may.

**What is left.** Runs are played in the order of their epochs, and nothing is cut where they overlap. To cut by date would lose video if a clock were wrong. So a passage that both origins broadcast is played twice.
