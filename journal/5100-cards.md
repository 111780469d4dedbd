# 5100. Cards: joining browsers with no offer and no answer

## The problem

A rush of 4,444 browsers a second took more than eight cores, and half of a 1 Gbit/s cap. A join was 60 messages on a WebSocket and 57 STUN requests, and cost 1.6 ms against a roofline of 0.2.
Two rounds of tuning ([1170](1170-a-thread-for-each-core.md), [1340](1340-what-kept-sockets-open.md)) left a flat profile, so the protocol had to say less.

## The design

A card is a peer connection that a tab has described before it knows for whom. The tracker holds parents' cards, and tells each end of a link the other's. [The specification](../docs/spec/browsers.md#cards) has the rules.
[5150](5150-one-stun-exchange.md) and [5151](5151-cards-in-the-page.md) are the page's side.

| Choice | Other option | Why |
|---|---|---|
| A POST carries the ordinary datagrams, and cards are two more | A request of its own for joins, as a prototype had | Cookies, tickets, leases, the queue, separate trackers and `serve` then needed no change, and a tab with no card uses signals on the same requests. The prototype cost 0.4 ms, but had none of those |
| A tab that is on offer holds a POST | A WebSocket for those who stay | One path, and a proxy that refuses WebSockets stops nobody |
| A native parent shows one standing card, and the user name in a tab's check names the call | A deck from each app | Nothing to replace or to lose, and an open parent needs no word from the tracker |
| The tracker checks where a card points | The page's quota alone | The page pairs its first cards before it has a core |
| A deck is kept only once the request after it has been served | Keeping each as it comes | Anyone can show one, with no ticket |

Apps that call a tab, the origin's own children and parents that a neighbour names still use signals. A browser's card has a fixed role in DTLS, which an app's does not fit, and the other two are few.

## What a join costs

`swarmcast-lab storm run --cores 1 --round-trip-ms 100`, for 16 s, in release builds. The browsers are scripted. Each row is **one run** on a machine whose 32 cores had a load of 80 to 135, and rates differ, so trust only large steps.

| Step, each with those above | Rate | Joins a core-second | POSTs a join | Connections a join |
|---|---|---|---|---|
| 0.6.0, by WebSocket | 400 | 586 | | 1.0 |
| Cards, as first written | 1,000, overloaded | 455 | 8.1, with 42% kept out | |
| Decks stay packed until a card is dealt | 600 | 632 | 10.4 | 1.7 |
| The panel is named only while its reply is held | 800 | 644, while counting requests | 6.6 | 1.6 |
| A repeated announcement is dropped at the last reply | 800 | 809 | 5.8 | 1.04 |

The finished join and 0.6.0 then ran by turns on the same core, each near what it could take: 800 and 400 a second, or 500 and 300 if paid.

| | Cards | 0.6.0 |
|---|---|---|
| Joins a core-second, free | 996, 1,034, 972 | 651, 646, 654 |
| …paid, one run | 581 | 476 |
| `joined`, free | 0.994, 0.999, 0.992 | 1, 1, 1 |
| Median join, s | 0.91, 0.68, 0.97 | 1.13, 1.13, 1.16 |
| Slowest 1%, s | **7.2, 5.5, 7.5** | 3.2, 3.3, 3.2 |

Other work took a quarter of that core, so in each run with cards the server refused some callers for a while. A join was 5.8 POSTs, with the panel's, or 7.2 if paid.

**The first version was dearer than the WebSocket.** We had guessed that a join would be two requests, and counted only newcomers. Counting requests by their kinds showed what no profile did:

- Half were the panel's thousand tabs, each answered for every child or two, and showing its whole deck again. An announcement that overtook a held request also opened a second connection. In a crowd's rush they now get a `BriefOffer`, and do not listen.
- A viewer repeats an announcement after 0.5 s, which making cards and holding the reply often take. The repeat left after the last reply, on a new connection.
- Parsing decks into strings and freeing them put a sixth of all the time in the tracker's allocator. The gateway parsed each twice more. Now only a card that is dealt is unpacked.

## What stands in the way

Three times 0.6.0's joins for each core was the aim, and **these runs miss it,** at 1.5 times and 1.2 if paid. In the profile of the row with 809, TLS's arithmetic is about 14%, the allocator and copying 20%, the kernel 18% and the tracker's own code 20%. No function has 6%.
That makes a request about 0.12 ms and a handshake 0.15, so the count of requests decides the rest. The panel's 500 announcements a second are a quarter of them at these rates, and would be a twentieth in the whole rush.

- mimalloc, preloaded, took that row to 1,024, and the origin's memory from 256 to 339 MB. It is not shipped: that was one run, and every limit on memory would have to be measured again.
- A loop of our own in place of hyper could save its 4% and some of the allocator's. It was not tried, since the page's own connection carries the first POST.
- A paid join makes the same requests for its cookie and its pass as before. One sealed request could do for both.
- The origin held up to 6,000 descriptors at 800 joins a second. How many of those belong to the first seconds, when newcomers queue, was not traced.

**Overload.** Offered 2,400 a second, one core let in 892 a second, and 1,137 with the finished join. Both are more than the 800 that had begun to draw refusals, though its best rate was not searched for. No watcher stood still for more than 0.2 s.
