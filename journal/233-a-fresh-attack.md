# 233. A fresh attack on what 0.3 added

Someone who had written none of the code, and was given no list, read what had changed since `2105f67` and attacked the programs at `477948f5`.
Every figure is from real processes in the audit's namespaces, with a 2 Mbit/s stream and 5% loss, on a machine that was busy with other work. Each is one run unless it says otherwise.

## What broke

| Attack | It needs | Result | Control | After the fix |
|---|---|---|---|---|
| [Raise small leases on the origin's port](235-leases-and-the-ledger.md) | 12 prefixes, and a link to a free stream | **Viewers played 34%**, in both of two runs | Not raised: 100% | 100% |
| Hold leases there while the capacity falls | The same, and an operator who lowers the cap | **Viewers played 38%** | No leases: 100% | 100% |
| Report that a relay sent nothing | 3 prefixes, and one datagram from each | **0 of 10 newcomers got in**, in three runs | Another address reported: 10 of 10 | 10 of 10 |
| [Open channels and keep them](234-unused-channels.md) | One prefix, and no ticket | The origin grew to 254 MB in 110 s | | 40 MB |
| Name a server on the origin's own machine in the HLS playlist that it follows | A line in the playlist, as an advertiser has, or a place on a plain HTTP path | **The origin fetched that server's page, signed it and recorded it for broadcast** | Ordinary names: it did not | It is not asked |
| Send the edge a POST, or a body of one byte | One lease, ever | 409 requests that were no GET reached the origin with the edge's key, and 266 requests got a 500 | | None of either |
| Put `&edge=…` after `#ticket=` in the page's address | A viewer who follows it | The page took the added edge as part of its link | | The link is refused |
| Forge RTP packets of five streams before a browser's first | Its address and port | Its own streams are dropped. Found by reading, and tested only in a unit test | | They are not |

**The relay.** [Delivery reports](../crates/proto/src/tracker/reputation.rs) were designed so that L liars can discredit only L viewers, which is their share if all viewers are alike.
But liars choose their victims, and one relay can be most of a swarm's upload. We could have asked for more witnesses against a larger claim, but a relay already has the broadcaster's word,
which is better evidence than any number of strangers. So it is exempt. The price is that a relay which is really broken is still named, as it was in 0.2.

**The playlist.** Viewers already refuse to be sent to an address that is more private than the origin's. The origin now applies the same rule to its upstream, to each address as it is dialled,
so a redirection or a name does no better. Allowing only the named host would have been simpler, but advertisements and second CDNs have hosts of their own.

**The edge.** Its check of the method was written in each `location`, and the new one for borrowers lacked it. It is now made once, for the whole server.
`proxy_pass_request_body off` drops a body but keeps its `Content-Length`, so the first byte of the next request on that connection was taken for the body.
On connections to the origin we saw no harm from that. On those to the lender inside nginx, the next borrower got the 500.

Four of these have one cause. A bound was argued for the honest use of a new mechanism, and nothing enforced the premise: that leases rise a little, that victims are typical,
that a channel which is heard is in use, and that every request passes through the first `location`.

## What held

Unless it says otherwise, viewers played 100% and the cap held.

| Attack | Evidence |
|---|---|
| SRT inductions from 30,000 forged prefixes, at 29,000 to 39,000 a second; or from the encoder's own prefix | The encoder reconnected in all six runs, and the stream paused for 0.1 s |
| Wrong SRT passphrases from 250 real prefixes, at 34,000 a second | The same |
| On a paid stream with no ticket: a page's head start, and a lease by UDP and by WebSocket | All refused |
| Two prefixes invent 2,200 viewers who starve, boast, or claim symmetric NATs | 8 of 8 newcomers got in each time |
| Three prefixes report the three strongest of 24 viewers | |
| 41,000 tracker and lease requests with extreme values, by UDP and WebSocket, at a build that checks for overflow | No panic. We did not count how many parsed |
| One or twelve prefixes take all the leases on the origin's port before the audience comes | Tried only after the first fix |
| Eight prefixes hold leases there, and also squat, hog, collude, garble, or lie about loss or shortfalls, beside 24 viewers | Six runs, after the first fix |
| One prefix leases every rendition on the edge, so that the origin keeps room for cache fills | Four viewers with no UDP played 100% too. An earlier try was void, since its control had a queue |
| Twenty loops load the page beside a swarm that needs 17 Mbit/s of a cap of 25 | |

Reading found no way in through the heartbeats, the signed time, passes, `X-Forwarded-For`, the ACME challenge, the loader's reader of pieces, or forged DTLS records on an open channel.
The transcoder and the parsers of media were not attacked, and the loader for hls.js was only read.

## What is left

These are in [the threat model](../docs/security.md#what-is-not-defended).

- **A forged source can aim a browser at its LAN.** A tracker passed on an offer "from" 198.19.0.77 after one forged request from that address, and not before.
  So [the rule](201-apps-and-browsers-on-a-lan.md) that trusts a tracker about a peer's prefix is weaker for apps than for browsers. Signals would need a cookie, which changes the wire.
  The harm is a few STUN requests to a high port, with no reply to the attacker.
- **One lease makes the origin count on an edge that is down.** With a page flood as well, a swarm that was already queueing went from 21 watching to 19. With the flood alone it kept 21, and a looser swarm lost nothing.
- **A neighbour can frame a browser,** by reading only.
- **Liars in most of the prefixes win.** Fourteen that lie about loss, beside six honest viewers, left those 71%.

In one run of five with a relay and 5% loss, the relay took over 10 s to connect, before any attack had begun. Four more runs, two of them at 15% loss, did not repeat it, and we do not know why.
