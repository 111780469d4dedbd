# 1034. SRT input on a busy machine

**The problem.** Six of eight origins on an overloaded machine reported damaged SRT input, in 9 to 22 places, though its links lost nothing.

**The trace.** ffmpeg 5.1 sent 10 Mbit/s over loopback to 0.4.0. One process at a time was stopped, or shared a core with 24 busy loops. A packet socket counted what left the encoder. Each case was run once.

| Fault | Damaged places |
|---|---|
| The origin, the encoder or both are stopped for 0.7 or 3 s | 0 |
| The origin is stopped for 4.2 s, so that its socket overflows | 0, after 1,790 packets were sent again |
| The origin is starved | 0 |
| **The encoder is starved,** at two levels | **19 and 22.** 2,974 and 12,995 packets were never sent |
| With 10% loss, the encoder is stopped for 3 s, four times | 120 |
| With 10% loss, the origin is | 1,185 |

We had guessed at the origin's socket buffer, which was wrong. With no loss, the only cause that we could reproduce is the encoder: libsrt throws away what its sending thread has not sent within the agreed latency, or a second if that is more.
With loss, two faults were ours. We agreed to 0.5 s, so the encoder no longer had what we asked for after a pause. And we counted a pause of either end as time spent waiting for a packet.

| Change | What it does |
|---|---|
| Tell the encoder 4 s, whatever we wait ourselves | It keeps packets four times as long. Video is no later, since we pass each packet on at once. |
| Wait afresh after a stall of ours, or while the encoder answers no acknowledgement, up to 4 s | A packet that was lost just before a pause is not given up. |
| Warn with `input_lost` | It says whether the encoder threw packets away, the link lost them, or the origin's own queue was full. |

Telling the encoder never to drop would put no bound on its lag, and was not tried.

**Measured** by `srt_is_damaged_on_a_busy_machine.py`, as pictures intact of 475, in one run each.

| Stopped for 3 s, three times | 0.4.0 | With 4 s, and our own stalls | With the encoder's too |
|---|---|---|---|
| The origin | 306 | 475 | 475 |
| The encoder | 475 | 468 | 475 |

Whether an encoder's pause does harm depends on a packet being lost just before it, so unit tests fix that order.

**What is left.** An encoder that is starved for good cannot send its bitrate, and still had 4 and 18 damaged places. Only more processor cures that.
