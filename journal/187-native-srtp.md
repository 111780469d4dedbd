# 187. Native nodes speak SRTP too

**The question.** Once browsers sent each other [RTP](185-rtp.md), should the origin, relays and native viewers do so as well? [Our own SCTP](41-data-channels.md) already has no window, so we expected little from it.
But we control only the sender. Chromium acknowledges every second packet, and every packet while there is a gap, which at 5% loss is nearly always.

We built both. One Chromium took a 2 Mbit/s stream from the origin alone, at 100 ms and 5% loss each way, for 30 s (one run each, on a busy machine).

| Carrier | Its uplink | It sent, kbit/s | The origin sent, kbit/s | Generations played, skipped | From admitted to connected, ms |
|---|---|---|---|---|---|
| Data channel | 20 Mbit/s | 162 | 2,499 | 224, 0 | 650 |
| **SRTP** | 20 Mbit/s | **7** | **2,429** | 226, 0 | **563** |
| Data channel | 150 kbit/s | 213, so its queue was always full | 2,498 | 224, 0 | |
| **SRTP** | 150 kbit/s | **7** | 2,427 | 225, 0 | |

The last column is the median of 25 joins, of which the slowest took 1,610 and 1,007 ms. Neither the browser's processor time nor the origin's differed by more than the noise.

**We chose SRTP.** A viewer on a thin line played either way, since we need none of those acknowledgements, but its household had no uplink left. The origin's cap also goes 3% further.
It costs the `rtc-srtp` library, ten crates that come with it, and 60 lines around it. The library sees only packets with the plainest header, from the address that DTLS proved, and at most five streams.

A native node sends RTP only after it has had one of our headers. When it has made the offer, the browser's packets can overtake the answer, which goes through a third party and may be lost.
That is why the header's top bit is set: it can be told from a bare datagram with no state. The same rule keeps old pages, Safari and `--rtp off` on the channel, with no policy in the native node.

## Not taken

- **Fewer acknowledgements on the channel.** Skipping each loss ahead of time could at best bring Chromium down to one for two packets, which is still about 80 kbit/s.
- **DTLS 1.3,** which browsers use between themselves. With our library choosing the version, the median join was 475 ms for 563, and the slowest 1,182 for 1,007. It would open a second handshake parser to strangers on
  the origin's port, which our fuzz targets do not reach, for one round trip on a minority of links.

The simulator gave these links a data channel's costs at first. [Entry 191](191-a-link-on-the-wire.md) fits them to a capture.
