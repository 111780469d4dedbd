# 5152. Parents before the core

**The problem.** With no lease, a page did nothing towards parents until its core had come, at 0.8 s, and then needed 0.75 s for a link. That is with an empty cache and a round trip of 100 ms.

**The design.** The script inside the origin's own page asks for a lease and the time. If it gets no lease, it makes twelve cards, shows them with the word `join`, and pairs those that the reply deals.
The core takes over the cards, the request's token and the reading of the time, and is given the reply as if it had asked. After 8 s, or a sleep, it starts afresh.

- A connection must be given its worker when it is made, so the page starts one that keeps its messages until it is told where its code is.
- The core's checks of addresses have not come. The page pairs only a card whose addresses are all public or hidden names, and leaves the rest.
- A site's own page has no such script, and a paid broadcast needs the core for its ticket. Both get cards from the core.

## The first try: cards from the player's script

That needs no second copy of the code, and would serve every site. But the script comes only 0.1 s before the core. `web/bench/first-picture.js mesh` has seven browsers as parents and no edge.
These are medians of seven visits in ms, in three runs by turns on an idle machine, which ran more benchmarks at once for the last two rows.

| | A link is up | Picture | Picture at 5% loss |
|---|---|---|---|
| WebSocket and offers | 1,528, 1,525, 1,531 | 1,997, 1,963, 1,989 | 2,554, 2,600, 2,509 |
| Cards, from the core | 1,511, 1,458, 1,589 | 1,992, 1,945, 2,087 | |
| Cards, from the player's script | 1,414, 1,320, 1,353 | 1,863, 1,808, 1,961 | 2,155, 2,211, 2,052 |

So cards alone gain a viewer nothing: making them takes the time that answering took. They are for the server's sake.

## From the page's own script

The same benchmark, with five cases at once on each side. `swarm` has one browser as a parent, and `edge` a lease. Each cell has three runs' medians, and then the worst visit.

| Picture, in ms | WebSocket and offers | Now | Ratio |
|---|---|---|---|
| `mesh` | 2,116, 2,023, 2,037; 2,330 | 1,440, 1,518, 1,457; 1,665 | 0.72 |
| …at 5% loss | 2,581, 2,493, 2,404; 2,853 | 2,061, 1,834, 1,637; 2,837 | 0.74 |
| `swarm` | 2,607, 2,417, 2,560; 2,683 | 2,235, 2,206, 2,233; 2,357 | 0.87 |
| …at 5% loss | 2,876, 3,125, 2,944; 3,495 | 2,594, 2,418, 2,356; 3,974 | 0.82 |
| `edge` | 888, 835, 855 | 851, 849, 841 | 0.99 |

**The goal was 0.7, and it is missed.** In `mesh` the page has come at 0.2 s, the first reply at 0.45, the parents' cards at 0.77, a link at 0.97, Noise at 1.09 and the first generation at 1.35.
The core has been there since 0.76. The processor and the line are idle for nearly all of that, so round trips stand in the way:

- Cards wait 0.25 s for the first reply, since it has the policy on RTP. A page that was served with the policy need not.
- Noise and the request for manifests take a round trip each. A key in each card would save the first.
- A lone parent's link is the one that [tests the filter](5151-cards-in-the-page.md), which costs 0.27 s. Its first generation then takes 0.8 s, as it did before; we have not traced that.

**What it costs.** With a lease, the first link to a peer comes at 1.88 s, and came at 1.55 to 1.71, since the request now waits for its cards. The picture comes from the edge meanwhile.
The page's own script grew by 6 kB, and the whole download from 394.5 to 399.5.
