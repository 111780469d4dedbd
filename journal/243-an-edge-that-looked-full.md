# 243. An edge that looked full

**The problem.** Three seeds of `world-ladder.toml` served 0.980, 0.991 and 0.997. In the worst, browsers queued for 50 s while the edge sent about half of its budget. All figures here are simulated.

The [ledger](216-one-ledger.md)'s own decisions showed a latch:

1. Quick starts may lease four fifths of the edge's budget, and in a rush they lease exactly that.
2. The origin counted the edge as a source only while *less* than four fifths was leased. So it doubled the seeding that comes before all else.
3. That cut what it had for joins from 14.5 to 8 Mbit/s, and browsers queued.
4. Queued browsers hold leases, which kept the edge at four fifths.

Each rule was sound. The fault was a yes-or-no answer to a question of degree. Repairs may have the whole budget, so the edge now counts for as many copies as it could still give.
That is its free budget, and not its health: an edge that is down counts for as long as viewers take leases on it.

**A second fault hid behind it.** The lowest swarm was believed to have 2,500 to 3,500 members, where it had about 1,500, and drew helpers that the others needed. A silent browser is counted in the swarm
of [a panel's member](96-one-websocket.md), and the panel has one member for each prefix. Thin lines seldom share a prefix, so they stood for many who were not like them. A browser now follows a member that watches what it does.

With both mended, the traced seed no longer queues. It still served only 0.991, now from skips in mid-stream, which led to [entry 245](245-stepping-down-together.md).
At the released code, three seeds each serve about 0.998.
