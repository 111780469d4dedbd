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

The plan was `str0m`. Its SCTP keeps a Reno window and waits at least a second after a timeout, which is
longer than a neighbour may be silent. The origin's links would have had the limit that links between
browsers have, just where thick leases matter. That is from its source; it was not run.

We use its DTLS library and `stun_codec`, and wrote the passive end of SCTP for one unreliable stream, in
200 lines. It never waits to send, and acknowledges up to the newest packet seen, so the browser's window stays open
too. Congestion is left to the uplink's controller, exactly as on UDP. A lone tab takes the whole stream
from the origin over one channel.

ICE-lite first followed the tab's nomination to any address that sent a valid check. A forged one could
have aimed a lease at a stranger, so a channel now stays where its DTLS handshake was made.
