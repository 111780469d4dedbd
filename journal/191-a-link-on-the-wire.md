# 191. A link on the wire, and the round trips of a first visit

**The problem.** The lab's RTP link had been written from the standards and a prototype. Joins in browsers are mostly round trips, so one too many or too few skews every forecast.

`make link-cost` records every packet of a real link at 200 ms with no loss. These are the ranges of three runs, with Chromium 156 and Firefox 153.

| Parent, child | Round trips from the answer to the first datagram | Bytes until then | A full packet, bytes | The child's upkeep, bytes/s |
|---|---|---|---|---|
| Chromium, Chromium | 2.3 to 2.4 | 6,700 | 1,211 | 103 to 134 |
| Chromium, Firefox | 2.1 to 2.6 | 9,800 to 10,600 | 1,217 | 145 to 155 |
| Firefox, Chromium | 3.1 to 3.2 | 9,300 | 1,211 | 107 to 122 |
| Firefox, Firefox | 3.1 to 3.2 | 13,300 to 13,900 | 1,217 | 186 to 229 |
| Native, Chromium | 3.1 to 3.2 | 3,500 to 4,200 | 1,217 | 82 to 97 |
| Native, Firefox | 3.2 to 3.3 | 7,400 | 1,217 | 81 to 105 |

- **The lab charged four round trips for a link to a native node. It now charges three.** Our DTLS server asks for no cookie, since ICE has proved the address.
- **Between browsers it charges two,** which is a little kind to Chromium, and a whole round trip kind to a Firefox parent. Firefox begins DTLS later.
- **It charges 23 bytes of framing,** which is right for the links of 1,211 bytes. The others have AES-GCM's longer tag, and cost 0.5% more.
- **It charges 8 bytes of upkeep for each datagram,** or 2,000 a second. That is what 15 to 19 of Chromium's links send, and a viewer in a swarm of sixteen has 12 parents.
- **It charges about 2,500 bytes for a handshake between browsers, and real ones take 6,700 to 13,900.** The hello alone fills two packets, and Firefox repeats each flight after 50 ms.
  We left this, so the lab flatters a join on a thin uplink.

A browser also planned for a data channel's costs on any link to a native node, until the link opened. It now expects its own carrier there. On one seed of `tabs.toml`,
`served` went from 0.9989 to 0.9992, the join from 2.08 and 6.98 s to 2.05 and 7.00, and the wire cost from 1.289 to 1.285. One seed cannot tell that from no change.

## The round trips of a first visit

With every server 100 ms away, no edge, and the origin as the parent. These are medians of five visits on a busy machine.

| Step | Done at, ms | Round trips | Could it go? |
|---|---|---|---|
| The page | 209 | 2 | No. The WebSocket opens during the next step |
| The script and the core, 385 kB in slow start | 817 | 6 | One, with a core of under about 200 kB. It is 287 |
| Starting the worker | 965 | None | It is processor time |
| Admission | 1,081 | 1 | Only if the page could ask before the core has come |
| Offer and answer | 1,235 | 1, or 2 with a viewer as parent | No. STUN runs during admission |
| ICE and DTLS | 1,563 | 3, or 2 with Chromium as parent | One, with [DTLS 1.3](187-native-srtp.md#not-taken) in native nodes |
| Our own handshake | 1,669 | 1 | No. It proves the parent's key, which the go-between could have swapped |
| Subscribing | 1,775 | 1 | Perhaps, inside the handshake |
| The first packet, and the first generation | 2,047 and 2,303 | 5 | Some. The viewer's join and the parent's pacing set these |
| The picture | 2,369 | | |

So we found none that the page alone could remove, beyond those of [entry 188](188-head-start.md). With an edge, all the steps from admission on are off the path, and the picture comes at 1.15 s.
[The results](5351-results-up-to-0.6.md#browsers-on-rtp) set that beside p2p-media-loader.
