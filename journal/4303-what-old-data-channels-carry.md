# 4303. What old data channels carry

**The question.** Our RTP needs Chromium 141, so televisions have only data channels. Is that enough at 8 Mbit/s?

[The figures](../docs/viewer/devices.md#at-8-mbits) say that it is enough to take from apps and servers, whose own SCTP has no window. It is not enough to give.

An earlier set of runs, of 30 s each, was meant to be at 8 Mbit/s too, but the test pattern would fill only 6.9. It agrees:

| Chromium | Loss | Given beside three apps, Mbit/s | Given by each of three sets | Sets that played |
|---|---|---|---|---|
| 87 | 1% and 5% | 0 | 0 | 2 |
| 102 | 1% | 3.0 | 1.9 to 2.6 | 3 |
| 102 | 5% | 3.9 | 0.8 to 0.9 | 2 |

No set that played skipped anything. At 5% loss, 87 once showed only 0.95 of real time, in both sets of runs. The machine's load was 70 to 90 on 32 cores.

**Why 87 gives nothing.** At 1% loss it measured its own uplink as 1.3 Mbit/s, on a line of 30, and no viewer took it as a parent. At 0.5 Mbit/s it does feed another. Whether its channel or only that first measurement is the limit was not found out.

**What was not built.** `createEncodedStreams`, from Chromium 86, could carry [our RTP](185-rtp.md), which has no window. 94 and later can make blank frames on demand, and 87 would need tracks that run by the clock.
A television would still keep to channels by default, since it might take the track for a call, and none has been tried.
