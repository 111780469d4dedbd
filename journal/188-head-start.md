# 188. Fetching the first video while the player loads

**The problem.** With an edge, a first visit showed a picture no sooner than p2p-media-loader's, and on lossy paths later. `make first-picture` times each step. With every server 100 ms away,
over HTTP/1.1 with an empty cache, the steps ran one after another:

| Step | Round trips | Done at, ms | With the head start |
|---|---|---|---|
| The page: TCP, and a request | 2 | 205 | 204 |
| The script and the core, 360 kB in slow start | 6 | 813 | 801 |
| A WebSocket: TCP, and the upgrade | 1.5 more | 953 | 449 |
| A lease, and the origin's time | 1 | about 1,050 | The lease at about 550, the time at about 950 |
| The first object, in slow start | 5 to 6 | 1,673 | 1,175 |
| **The picture** | | **1,738** (1,674 to 1,838) | **1,212** (1,131 to 1,434) |

Those are medians of seven visits on a busy machine. p2p-media-loader took 1,688 (1,639 to 1,719). The last three steps need the core only to build one request and to check what comes.

## The options

| Design | Picture | Why not |
|---|---|---|
| An inline player for signed chunks under a fixed name | 367 ms against 1,085, in a prototype at 60 ms | It is outside tickets and the budget. It needs a second format, a second verifier and a handover between players. Under loss the real player then came later |
| An inline script that speaks the wire format | Not built | A second implementation of the protocol, to keep in step by hand |
| **The gateway asks for the lease** | 1,212 ms against 1,738 | |

A script of 1 kB in the page opens the WebSocket and says `start`. The gateway hands its origin an ordinary request for a quick start, and if that is granted it tells the page the paths of the first two objects.
The page fetches them and shows nothing. When the core comes it asks for a lease as always, and the driver answers with the page's, less the time that has passed. Its first fetches find their answers waiting.

So the core did not change. The lease is counted like any other, and a full budget refuses it. The objects are verified and paid for by the usual code. A paid broadcast gets the early socket only, since a pass takes the core.

We first meant to let the core ask again for itself. But the origin would by then name a later keyframe about half of the time, and a renewal has a smaller burst than the page has already drawn.

The library does the same from its first line, which is before the core's download for a site that embeds it.

## Without an edge

The same visit with one parent and no edge took 2,151 ms: the core at 793, admitted at 918, connected at 1,556, subscribed at 1,666, receiving at 1,973.
Connecting is two round trips for the offer and answer through the origin, and one each for STUN, ICE, DTLS and our own handshake. RTP removed SCTP's, and the early socket another one and a half.

**Not built.** The gateway could ask for parents and for the time in the same way. Parents are of no use until a peer connection has its address, which takes the same round trip, and the time came before the first object.
