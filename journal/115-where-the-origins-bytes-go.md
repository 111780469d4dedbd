# A ladder, an edge and a small origin

**The problem.** `world-ladder.toml` served 0.874, and a tenth of its viewers waited over a minute. The same crowd with no edge and one rendition
was served 0.99, and a tenth of it with both 0.97. Every figure here is simulated, on one seed unless it says otherwise.

## Where the origin's bytes went

We counted them, at the height of the storm, when about 80 tabs join in a second:

| | Mbit/s |
|---|---|
| Tabs' WebSockets: handshakes, replies, offers and answers | 6 to 7 |
| STUN | 2.1 |
| The tracker's UDP | 0.6 |
| **Filling the edge with three renditions** | **4.2 to 4.8** |
| What the stream could spare for the first three | 10.9 to 12.3 |

So the joins fitted. But the driver reports all that it sends as one sum, and the tracker took the fills for its own load. It then queued tabs.
They took that for a full swarm, stepped down twice, and lived on the edge meanwhile, which used up the leases that offices needed.
The origin now reckons the fills, as one copy of each rendition that is leased, and leaves them out of the load.

We had also suspected lease renewals and helpers' second subscriptions. Renewals opened under 1% of the sockets, and helpers made about 60 subscriptions for every 800 joins.

## Then the stream ran short

With everybody let in, the top rendition was left about one copy. The swarm ran late, so tabs opened sockets to ask for repairs, which took more still.
A join had to become cheaper. Each parent that is named costs an offer, an answer and STUN, and a tab was named seven because [a second round of connections is slow](96-one-websocket.md).
That does not matter while an edge feeds it. So with an edge in use, a busy tracker names a tab four, as it does a native viewer.

The first half of the storm, for 95 s:

| | `served` | Tabs | Phones | Offices | Thin | Join p90, s |
|---|---|---|---|---|---|---|
| Before | 0.917 | 0.930 | 0.864 | 0.872 | 0.64 | 13.2 |
| Fills are no load | 0.956 | 0.989 | 0.972 | 0.988 | 0.54 | 5.2 |
| That, and the origin favours the lower renditions | 0.955 | 0.988 | 0.968 | 0.985 | 0.54 | 5.2 |
| Fills, and [the rules for thin lines](116-thin-lines-with-an-edge.md) | 0.970 | 0.987 | 0.984 | 0.996 | 0.70 | 4.0 |

The whole storm, for 160 s:

| | `served` | Tabs | Phones | Thin | Join p50 / p99, s |
|---|---|---|---|---|---|
| As in the last row | 0.975 | 0.988 | 0.985 | 0.77 | 1.9 / 33 |
| **Four parents are named** | **0.989** | 0.996 | 0.999 | 0.87 | 1.3 / 15 |
| That, and repairs wait until 3 s, not 2 | 0.985 | 0.994 | 0.993 | 0.85 | 1.5 / 18 |
| That, with half a copy more kept for the stream, and no switches for tabs while the tracker is busy | 0.986 | 0.994 | 0.994 | 0.86 | 1.5 / 16 |

The whole scenario then served 0.994 to 0.995 on three seeds. Fewer parents are named only while the edge is granting three quarters of its quick starts, since a tab that is refused one still needs seven.

## Left

- **Quick starts are still refused** by the thousand, while about half of the edge's budget is drawn. A start is held at its peak rate while it lasts, and then
  at what it drew for ten seconds more: by our reckoning two and a half times its bytes. We left that, since a refused start costs a second of waiting and hardly any `served`.
- **More seeds do harm.** With 10% for 3%, `world-edge.toml` served offices 0.79. Seeds' leases are repairs, which go ahead of theirs.
- A tab that is queued only because the tracker is overloaded still steps down the ladder. It is now rare.

## A fault in the lab

The first run also counted 105 unreported skips. In a small swarm with many pauses we got the like, when a tab was frozen with a switch in its page's buffer. It reported the old
rendition up to the keyframe and the new one from there, so every moment once. The check wanted the old rendition's generations after the switch too. It now takes a report of the same moment in the new one.

A later run counted ten more. A tab had reported a skip in one rendition while its page still showed another, and the check forgot the report, since it compared numbers that do not order across
renditions. It now goes by dates. On 200,000 made-up honest traces the old check raised 26,081 false alarms and the new one none; with a report left out, the old missed 654 and the new none.
One gap is known: a skip that ends in another rendition is taken to cover all of every higher-numbered one.

Reading the code for this, we found that a gap went unreported if a second switch ended it exactly at a keyframe. That was the viewer's fault, and is mended.

*Later:* that gap [has been closed](197-two-things-the-lab-missed.md).
