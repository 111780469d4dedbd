# 186. A link that tests itself

**The problem.** RTP audio was not made to carry [our datagrams](185-rtp.md). Chromium once limited audio frames to 1,000 bytes, a later release may do worse, and we have not run Safari or any phone.
A link must find out for itself, before the core drops a silent parent at 2.2 s, and the broadcaster must be able to overrule us without a new page.

## How to test a link

We reasoned these through and built only the last.

| Design | Cost | Why not |
|---|---|---|
| A full-size probe before use | A round trip on every link, and 14 kB for a dozen parents | It gives back the round trip that RTP saves, is 0.8 s of a thin uplink, and misses a later failure |
| Everything both ways until confirmed | A round trip of copies | The copies fall on the core's probe of the line |
| A receipt twice a second | 16 packets a second each way for eight parents | More packets than the reports themselves |
| **One byte on every datagram** | 0.09% of the video | |

The byte has two small counters, for short and for long datagrams, which move when something has arrived by RTP. The channel is always negotiated beside the audio, so falling back takes no signalling.
Each direction is judged alone, and a browser that can receive but makes no frames, as Safari may, receives by RTP and sends by channel with no rule of its own.

**Silence is not evidence.** A child reports every 600 ms, so a timeout short enough to be useful would fire at every lost report. A link falls back only when the peer speaks and its counter has not moved.
If RTP fails both ways the peer is never heard, so after 700 ms short datagrams go by both means, which brings the evidence. A false alarm costs little, since the next acknowledgement undoes it.

The first draft let each size fail and recover alone. A parent sends few short datagrams, so one false alarm about those would have kept its video on the channel for good. A long datagram now vouches for both.

## Measured

In a unit test at 5% loss and 200 ms, with two reports a second, the slowest of eight kinds of failure lost datagrams for 1.55 s: only the long ones failed, and a report that acknowledged earlier ones hid it once.
A minute without a failure sent no video by the channel.

In Chromium, with one parent, the router dropped first the long RTP packets and later all of them. Nothing was skipped, and the picture stood still for at most 250 ms in one run and 884 ms in another; it is sampled every 200.

## The broadcaster's switch

`--rtp` is signed into the origin's time, which a newcomer asks for before it dials anyone, and into every manifest, which reaches those who no longer talk to the origin. The default takes no bytes.
At first a newcomer still used the default for its first links, since the origin holds the time for 3 ms to share a signature, and its list of parents overtook it. A newcomer now waits up to 50 ms.
Neither would do alone: viewers ask for the time only every ten minutes, and manifests come only over a link. With `off`, new links have no audio at all, in case it is the track that harms a browser.
