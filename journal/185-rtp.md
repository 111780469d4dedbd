# 185. Datagrams in RTP audio

**The problem.** Between two browsers a data channel has a Reno window that we cannot turn off. At 5% loss and 200 ms it carries 211 kbit/s, a tenth of the stream, so a viewer needed a dozen
parents before its first picture. The receiver also sent about 100 kbit/s of acknowledgements, which a thin uplink does not have. [Entry 42](42-narrow-links.md) called the window unavoidable.

It is not. WebRTC Encoded Transform lets a worker replace the payload of each outgoing audio frame, and read each incoming one. Audio is neither paced nor acknowledged.

## The options

A prototype measured one connection in Chromium 156 and Firefox 153, at 5% loss each way and 200 ms, offered 2,175 kbit/s (medians of three runs).

| Carrier | Delivered, kbit/s | Wire cost | Sent back, kbit/s | Queueing p99, ms |
|---|---|---|---|---|
| Data channel | 211 | 1.32 | 21 | 3,118 |
| **Audio frames** | **2,068** | **1.10** | **1** | **4** |
| Video, one packet a frame | 2,040 | 1.12 | 1 | 195 |
| Video, five packets a frame | 1,670 | 1.37 | 1 | 16 |

Video is paced, and loses a whole frame with any packet of it. WebTransport did as well as audio, but cannot join two browsers.

## What we built

- **The core moved to a worker.** The standard interface exists only there, and in the prototype relaying each datagram to the page cost 0.045 cores, most of what RTP saves. Data channels are transferred
  to the worker too, and relayed only where the browser refuses. The worker's source is a string in the script, so no bundler or CDN needs a setting.
- **A bank of blank frames.** A transform may delay frames but not make them. Chromium makes them as fast as we write silence to a generator, which we hand to the worker, so a hidden page is no slower.
- **Firefox has five tracks.** Its only source that needs no gesture is the silence of an incoming track, at 50 frames a second. A track is stopped when its bank is full, or 20 idle links would encode
  5,000 frames a second. What the five cannot carry goes by the link's data channel.
- **The two ends need not agree on a description.** We never send SDP: each end writes the other's from a few fields. So Chromium offers one track to everyone, and when the answer names five streams,
  it adds four receivers by negotiating again with itself. That costs no round trip.
- **The streams travel as a false candidate.** Go-betweens parse and rewrite signals, and one from 0.2.0 would drop a signal with a new field. It passes on a candidate that it does not understand.

In the player, at 5% loss and 100 ms, one link carried about 1.9 Mbit/s in each of the four pairings, and none of it overflowed to the channel. Framing is 23 bytes between Chromiums, and 29 when
the ends choose AES-GCM, as they did when Firefox had made the offer. RTCP is about one packet every two seconds for each track.

## What went wrong

- Chromium refuses an answer that says `sendrecv` to a section that it offered as `recvonly`. Only Firefox feeding Chromium met that, since only there does the offerer add receivers.
- `performance.timeOrigin` looked like the way to convert between the page's clock and the worker's. It follows the wall clock, which jumps in just the case that we must detect, a laptop's sleep.
  Each message carries its sender's time instead.
