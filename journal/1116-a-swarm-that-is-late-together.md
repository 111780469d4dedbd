# 1116. A swarm that is late together

**How it showed.** With [the time through parents](1111-the-time-through-parents.md), 2,000 simulated browsers were served 0.9935 through a restart. But the 10,000 of `restart-tabs.toml` were served 0.79.
They played again within seconds, 3 s late, and began to catch up. Then the delay rose again, and 24 s after the crash they all began to skip.

**The likely cause.** Two rules sent a late browser to its tracker: 4 s with no timely generation, and a few seconds with only slow answers about the time. After a restart both are true of everyone,
and the handshakes take the cap that should be seeding. We inferred this from the run's series, and did not trace it.

**The fix.** A browser that has closed its socket, and whose parents still serve it, now waits for a turn that is drawn by lot.

| For | Its turn comes within |
|---|---|
| New parents | 240 s |
| The time, while it has some reading | 30 to 150 s |
| The time, while it has none | 3 to 15 s |

The same seed then gave 0.9986. By then viewers also called only one tracker, and played nearer to live, so not all of that need be this fix's.

**The cost.** A group that is cut off together is mended by its first member's turn, so a small one waits longer.
