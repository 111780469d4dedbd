# 164. A few viewers behind a narrow origin

**The problem.** Three tests on the kernel's NATs failed on a busy machine, after passing for days on an idle one. In one, five viewers with 12 Mbit/s each share a 3.5 Mbit/s origin, and can reach
only some of each other. The lab failed the same swarm in 15 seeds of 80, the worst at 52%, so the machine had only changed the odds.

**Wrong guess:** that the origin's repairs were crowding out its pushes, as in [entry 107](107-a-small-origin.md). It was indeed sending flat out. But pushing first made it worse: 16 bad seeds of 40, for 6.

## What was wrong

- **Viewers dropped parents that they could not replace.** A parent is judged by the share of its lanes that bring something new. Among a few viewers that share is low for no fault of the parent's.
  One was left with a single parent, and four seconds to wait before it might call the others again. We first kept a poor parent until a viewer had over half the usual number,
  and the table has that rule. [Real tabs](165-asking-the-tabs.md) then showed a better one, with the same figures here: it is kept while the viewer is looking for more.
- **The origin's children sat on what it had sent them.** Pushes beyond the fourth wait for rank, so as to be well mixed. With three siblings, each waited for the others' rows, and then all pulled
  from the origin. But rows from the origin are new to everybody, and need no mixing. They now go with the first push.
- **The origin leased less than one stream.** It keeps a quarter for repairs. Under a cap of 3.5 Mbit/s that left 32 lanes, so that with any loss most generations needed a repair. The reserve now comes only out of what is beyond a stream.

Simulated, 80 seeds each. The switches are in `2e3d306`.

| | That swarm: under 0.99 | `on_time` | Delay p50 | Five viewers 80 ms apart: wasted | Nine: under 0.99 | Wasted |
|---|---|---|---|---|---|---|
| Before | 15 | 0.9861 | 2.15 s | 20.5% | 1 | 8.7% |
| Poor parents kept | 1 | 0.9995 | 1.34 s | 19.9% | 1 | 8.7% |
| That, and the origin's rows go together | 0 | 0.9999 | 1.30 s | 9.2% | 0 | 10.5% |
| That, and a whole stream leased, without the rows | 1 | 0.9991 | 1.43 s | 14.7% | 0 | 5.9% |
| **All three** | 0 | 1.0000 | 1.32 s | 5.1% | 0 | 5.2% |
| Also any push goes in the end, for want of rank | 0 | 1.0000 | 1.35 s | 5.2% | 0 | 5.2% |

Seven small swarms of tabs were no different, over 16 seeds each: their connections limit them, and not this.

## A cone that thought itself open

The failed run's log had a viewer behind an ordinary NAT say "port open". A viewer [finds a full cone](78-reachability.md) by a punch that gets in from a peer to which it has sent nothing.
But it counted only its calls to parents, and not its own punches towards children. In a small swarm they are the same people. Others were then told that they needed no punch to reach it.
That is the likely cause of a second of the three failures; we have no log of it, or of the third. The five tests of that file then passed twelve times at once, on a loaded machine.

The opposite happened too. A cone that failed to reach someone by IPv6 presumed its IPv4 NAT symmetric, and lost the one viewer to whom it was the only path. Only failures by IPv4 now count.
