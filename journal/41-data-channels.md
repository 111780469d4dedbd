# Data channels: shorter blocks, and an SCTP of our own

## One packet became two

`web/bench/channel.js` sent three datagrams every 150 ms between two Chromiums, at 5% loss and a round
trip of 30 ms, for 30 s:

| Datagram | Delivered | IP bytes out, for each delivered | And back |
|---|---|---|---|
| 1,252 bytes, a full native one | 88.8% | 1,598 | 173 |
| 1,136 bytes | 94.8% | 1,289 | 84 |

Chromium splits what does not fit 1,191 bytes of SCTP, and losing either half loses both. 1,160 bytes
fitted too, but leave no room for an acknowledgement to ride along. So blocks are cut to 1,058 bytes.
For native viewers that raised `wire_cost` on `club.toml` from 1.217 to 1.229 over three seeds, so the
origin does it only once a tab has called.

## The page's own queue

The first page dropped datagrams once `bufferedAmount` passed 6,000 bytes. That figure includes what the
browser has merely not looked at yet, so every burst was cut short, probes included: a saturated channel
at 30 ms carried 630 kbit/s. It now drops only while the oldest datagram has waited 250 ms, and carries 1,223.

## Native nodes

The plan was `str0m`, whose SCTP is the `sctp-proto` library. It keeps a Reno window, so the origin's links
would have had the limit that links between browsers have, just where thick leases matter.

We use its DTLS library and `stun_codec`, and wrote the passive end of SCTP for one unreliable stream, in
200 lines. It never waits to send, and acknowledges up to the newest packet seen, so the browser's window stays open
too. Congestion is left to the uplink's controller, exactly as on UDP. A lone tab takes the whole stream
from the origin over one channel.

That choice was first made from the library's source, and measured later. `sctp-proto` 0.11 took the place of
`sctp.rs`, unordered and with no retransmission, dropping what had queued for 250 ms as the page does. One Chromium
watched a 2 Mbit/s stream from the origin alone, at 5% loss each way. These are three runs of 30 s, in which about 236
generations were due:

| SCTP | Round trip | kbit/s received | Generations played |
|---|---|---|---|
| Ours | 30 ms | 2,065, 2,068, 2,067 | 236, 234, 235 |
| The library | 30 ms | 836, 829, 766 | 37, 70, 52 |
| The library, its least timeout cut from 1 s to 80 ms | 30 ms | 1,162, 1,193, 1,224 | 89, 97, 102 |
| Ours | 100 ms | 2,058, 2,057, 2,059 | 240, 236, 235 |
| The library | 100 ms | 399, 381, 319 | 0, 23, 0 |
| The library, with 150 ms | 100 ms | 386, 354, 370 | 0, 0, 0 |

Without loss, at 30 ms, the library carried it all (one run). We had blamed its timeout too, wrongly thinking it fixed. It can
be set, and then the library does as well as Chromium's own SCTP. The window cannot be turned off, so ours stays.

ICE-lite first followed the tab's nomination to any address that sent a valid check. A forged one could
have aimed a lease at a stranger, so a channel now stays where its DTLS handshake was made.
