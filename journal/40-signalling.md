# Signalling: the offer goes back through whoever named the peer

## The problem

A native viewer dials an address. A browser has none: it needs the other end's ICE password,
certificate and port, new for each connection, and the other end needs its own in return. Yet no server
may hold a connection for each viewer. The format is in [docs/browser.md](../docs/spec/browsers.md).

## Choices

Only the chosen design was built, so the reasons against the others are argument.

| Question | Chosen | Passed over |
|---|---|---|
| Where WebRTC sits | Beneath the link layer, as a carrier of datagrams | As a second `Net` it would save 22 bytes and a round trip, but go-betweens would have to be trusted, and tickets, cookies and the cap written twice. |
| Reaching a tab | It waits a second for mail after each advert, and is handed out only then | A WebSocket is the connection that we may not hold. Offers left with the tracker still need their answers delivered. Making up the other end's SDP needs our own password chosen, which browsers are ceasing to allow. |
| Which go-between | Whoever sent the datagram that caused the dial | A route in each contact would change the core's messages for every viewer. |

## What failed

**The origin spent its whole cap on introductions.** With 80% tabs, the rehearsal's first run served
0.053. The tracker counted a postcard to a tab as 50 bytes, where HTTP and TCP make it about 300, and a
contact as 51, where its offer and answer cost about 800. Tabs that got nothing asked again. Mail and
STUN now have fixed shares of the cap, and the tracker sets aside what each answer will cost.

A smaller storm was used to go on: 2,800 viewers in 25 s, in a run of 70 s, one seed. Its `served` is
mostly the wait to join.

| The origin's tracker, when busy | `served` | `on_time` |
|---|---|---|
| Names 4 suppliers; the queued ask as usual | 0.25 | 0.933 |
| The queued wait 2.5 s | 0.37 | 0.941 |
| And names 2 | 0.34 | 0.833 |
| And names 9, with rarer adverts | 0.34 | 0.969 |
| Names 6; the queued wait 5 s; less set aside | 0.51–0.56 | 0.956–0.963 |
| Names 9; the queued wait 8 s; less set aside (chosen) | 0.48 | 0.978 |
| Two separate trackers | 0.85–0.88 | 0.987–0.990 |

The chosen row admits more slowly, and harms those already watching least.

**Admitted tabs never played.** The full rehearsal then served 0.127, with half of all bytes received by viewers
that did not play them. A request for the time ranked below every newcomer's request to join, and without the time
nothing can be played. Putting it first, and having the queued ask more rarely, gave 0.455. The smaller storm had been too
short to show this.

**Neighbours' introductions were expected to be the cure, and were not.** Asking them whenever two
suppliers were lacking gave 0.79 with separate trackers, against 0.88 when they are asked only once
trackers fail. Perhaps a supplier's suppliers have little that is new; that was not measured. Refusing to name far ones changed nothing.
[Entry 43](43-neighbours-as-trackers.md) found what was missing, and replaces the chosen row above.

**Tabs and native viewers never met** for a while: the tracker matched only addresses of one IP version,
and a stand-in address looks like IPv6. The first mixed test in Chromium found it.

## Still to try

Answers to one newcomer could share a reply, and an offer could omit the private candidate unless both
ends share an address. By arithmetic the two would nearly halve a call's cost.
