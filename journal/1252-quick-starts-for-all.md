# 1252. Quick starts for apps, and from the origin

**The problem.** Only a browser with an edge started over HTTP. We tried every viewer asking, of the edge or else of the origin's own port.

Fifty viewers join over a minute, at 2 Mbit/s, 2% loss and 60 ms. Each cell is one simulated run: the join's median and 90th percentile, in seconds.

| | Apps, not asking | Apps, asking | Browsers, not asking | Browsers, asking |
|---|---|---|---|---|
| An edge, and a cap of 10 Mbit/s | 0.98, 3.07 | **0.72, 1.03** | | They asked already |
| No edge, 50 Mbit/s | 0.73, 0.99 | 0.75, 1.06 | 1.35, 1.75 | 1.29, 1.76 |
| No edge, 10 Mbit/s | 1.05, 3.44 | 1.08, 3.83 | 1.74, 6.94 | 1.68, 7.06 |

**With an edge, apps now ask.** It costs the edge 0.8 MB a join, and `offload` fell from 0.84 to 0.75 in a run in which the mean visit is 37 s.

**Our wrong guess** was that the origin's port would help as much. An origin that has room for a quick start also has room to be the newcomer's parent, which is as quick.
One that has no room can do neither. So with no edge the core does not ask, and a rush of apps costs a tracker nothing more.

**A page does ask,** because it can fetch while its core downloads, which the simulator leaves out. With a cap of 100 Mbit/s and 100 ms, real Chromium's first picture went from 2.80 s to 1.26
(medians of seven, on a busy machine, together with [1253](1253-the-opening.md)).

**They give way first.** The ledger gives new leases only what joins and a swarm's growth leave. A lease cannot be taken back for 5 s, so starts may also take only a quarter of that room. A cap of four streams therefore grants none.

**Not built.** A relay serves no HTTP, so it gives no quick starts. It too is a parent with room.
