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
