# A building draws a few copies

**The problem.** Viewers behind one NAT chose parents as anyone does, so nearly each drew a copy of its own across the building's link. In a simulated building that is part of
a larger swarm, 75 copies came in.

**Preferring neighbours is not enough.** If everyone takes its lanes from the LAN, nobody brings the stream in, and coded packets go round in circles with no new rank. We set aside
an elected gateway by reasoning: it needs an election, and its crash stops the building.

**Seniority gives the LAN a direction.** A parent tells a child in its own prefix how long it has watched. A neighbour that came *before* us, with a round trip of at most 6 ms, is
cheaper than any stranger, and one that came after is dearer. So the stream flows from older viewers to newer ones, no loop can form, and only the first few have no choice but to
draw from outside. When they leave, the next oldest do the same, with no protocol for it.

It is a cost in the ordinary choice of lanes, not a mode. A neighbour that is slow, full or lying loses its lanes as any parent does. Where there is no path inside, the round trip is
long or the handshake fails, and nothing changes. A false seniority can draw lanes only from the liar's own prefix.

| Simulated | Copies in |
|---|---|
| A building within a larger swarm, before | 75 |
| The same, with seniority | 5.1, and 8.8 on one seed of three |

[Journal 201](201-apps-and-browsers-on-a-lan.md) has the runs with real programs behind a kernel NAT.
