# The household's TCP, and how near the model is to Linux

**The problem.** `cross_traffic` takes a share of a link and never reacts. A real backup or download fills the queue, backs off
when it loses a packet, and takes whatever we leave. A congestion controller that has met only the first kind has not been tested.

**Chosen:** one CUBIC flow, simulated segment by segment in the same drop-tail queue as our packets
(`lab/src/network/cubic.rs`). Its only bottleneck is that queue, so each segment's fate is known as it is sent. The flow needs
no events of its own, and is advanced only when the queue is next used. A fluid model was not built.

## Against the kernel

`scripts/measure-cubic.py` runs Linux's CUBIC, 40 ms away, beside a steady flow through a token bucket. These are medians of three
runs of 30 s:

| Link, kbit/s | Buffer, ms | Steady flow, kbit/s | TCP's share | The flow's mean wait, ms |
|---|---|---|---|---|
| 1,000 | 20 | 400 | 0.614 | 13.6 |
| 1,000 | 400 | 400 | 0.606 | 329.6 |
| 5,000 | 20 | 2,000 | 0.603 | 9.8 |
| 5,000 | 50 | 2,000 | 0.602 | 37.1 |
| 5,000 | 400 | 2,000 | 0.598 | 335.1 |
| 5,000 | 50 | 4,000 | 0.206 | 41.2 |
| 20,000 | 20 | 2,000 | 0.873 | 10.5 |
| 20,000 | 400 | 2,000 | 0.885 | 304.0 |

A test holds the model within 0.03 of each share, and within 3 ms and 5% of each wait.

The steady flow sends at a random moment of each interval. Strictly periodic traffic can lock into step with TCP's in a drop-tail
queue, and the result then says more about their phase than about either.

**Not compared:** how the queue's drops are shared between the two flows, several flows at once, and BBR.
