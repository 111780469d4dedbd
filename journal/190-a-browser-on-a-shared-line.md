# 190. A browser on a shared line

**The problem.** A data channel brought the browser's congestion control with it. [RTP](185-rtp.md) brings none, so only [our estimator](90-uplink.md) protects the household.
It had met kernel queues in native viewers, whose children report more often than a browser's do.

`make browser-lines` puts a real Chromium behind a kernel token bucket of 5 Mbit/s, and has it feed three others that upload nothing. Once it sends over 2.8 Mbit/s,
a TCP upload starts, or the line drops to 1.5 Mbit/s. The paths have no delay of their own, and the machine was busy.

## Beside TCP

The share of its lone rate that a transfer of 15 s kept. The first of each seven runs is from before the fix below.

| Queue | CUBIC | BBR |
|---|---|---|
| 400 ms | 0.76, 0.69, 0.68, 0.69, 0.67, 0.77, 0.70 | 0.68, 0.76, 0.76, 0.86, 0.83, 0.78, 0.85 |
| 20 ms | 0.76, 0.62, 0.66, 0.62, 0.68, 0.65, 0.80 | 0.82, 0.83, 0.82, 0.83, 0.83, 0.82, 0.88 |

That needed a lower queue target. Behind 20 ms, CUBIC held the queue near our target of 12 ms plus a packet, so the browser saw congestion only now and then,
and left the transfer 0.30 to 0.52. The target is now 8 ms.

## When the line slows

At first one broadcast served all the trials. A browser that has just yielded to TCP starts from a low estimate, so each trial now has a broadcast of its own. That showed a fault behind the deep queue:

| Seconds after the drop | 0.5 | 1 | 2 | 2.5 | 4 |
|---|---|---|---|---|---|
| Queue, ms | 202 | 242 | 40 | 145 | 417 |
| The estimate, Mbit/s | 2.6 | 1.5 | 1.6 | **1.9** | 1.9 |

The browser backed off correctly, and then undid it. [A queue that outlasts two seconds of yielding](163-beside-a-transfer.md) is taken for a transfer's, and we then keep two fifths of our old rate.
With a browser's slower reports, our own queue took just over two seconds to drain, and two fifths of the old rate was more than the line had. The queue was still over 300 ms a quarter of a minute later.

We reasoned through three fixes, and built the last.

| Fix | Why not |
|---|---|
| Wait longer before competing | Any wait is too short for a deeper queue, and each second of it costs upload beside every real transfer |
| Take less loss as the sign of a slow line | The overflow was 9%, which is hard to tell from the 5% that is usual |
| **A queue that has fallen to 0.6 of its longest is ours** | A transfer refills the room that we leave, so this asks the real question |

The mean queue from 4 to 14 s after the drop, and what it dropped:

| Queue | Before | After |
|---|---|---|
| 400 ms | 411 ms, 9% | 5, 6, 33, **173**, 31 and 13 ms, with no drops |
| 20 ms | 23 ms, 2% | 3 to 26 ms, and 0.1 to 3.4% |

On three seeds of `lines.toml`, the homes' `served` stayed above 0.9999, and TCP's share of the uplink went from 0.81 to 0.82.

## Left

- **One slowed run in six failed** the test's limit of 100 ms. It fell to 0.44 Mbit/s, and overshot on the way back. We have not traced it.
- **Beside BBR in the deep queue, the browser skipped 3 or 4 generations** of about 280 in two runs of seven, which fails the test's 99%. We have not traced that either. Its reports and pulls wait in the same full queue.

The two runs before the last also had the timer that [entry 192](192-a-browsers-processor-on-rtp.md) tried and dropped.
