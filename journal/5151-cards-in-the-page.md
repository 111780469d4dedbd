# 5151. Cards in the page

Journal 5100 has the protocol. This is the browser's side: `Posts` and `Hand` in `transport`, which the page, the storm and the simulator all drive.

**A card is an offer like any other,** and an introduction is its answer. So every engine that could offer can use cards, with any number of tracks, and signals remain as the one fallback.
A card for a child first answers an offer from nobody, in a recent Chromium. Two ends that have both offered both take ICE's controlling role, which cost a prototype 110 ms.

**The viewer does not know of cards.** `Posts` sees a request for parents or an offer of room go by, holds it until its cards are ready, and puts a deck before it. Nothing else waits for cards.

**One POST at a time,** since a second needs a second connection and its handshake. Only one that the tracker holds is overtaken, and a hold ends just before the next announcement is due.

| Our first guess | What showed it wrong | Now |
|---|---|---|
| A card is dealt for each parent named | A viewer that is short of parents is named the same ones again and again. Each time would burn two cards, and restart a link under way | A deck lists the tab's calls |
| Four cards for children are enough outside a rush | In the simulator's `tabs`, 46% of calls fell back to signals | Twelve |
| Each listening POST shows the whole deck | The storm's profile was the parsing of decks | Only new cards |
| The origin's children need none, as they announce by their channel | In a small swarm they are most of the parents | Decks go by the channel too |
| A call that fails shows a strict NAT | An answer had proved that the peer was there, and a card does not. In the simulator, a cone that was dealt a departed parent took itself for symmetric, for good | A card's failure counts only for a child whose NAT changed its port, or had no answer |
| An open NAT shows itself, by checks that come before the answer | Both ends are now told at once. A phone behind a symmetric NAT was never given the full cone beside it | The first parent is called at the wrong port for 250 ms. A check that comes meanwhile has passed the filter |
| Cards can be made before the policy on RTP is known | `--rtp off` must keep a browser from adding any track | They wait for the first reply |

**The download.** Cards, POSTs and the early join cost more than spares and WebSockets had. Two maps of links and one of passes became vectors, and one function now writes every extension's length.
