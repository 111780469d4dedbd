# 163. How much to yield to a transfer

**The problem.** 21 of the soak's swarms missed promise 3, the worst at 72%, although each had at least twice the upload that it needed. We had put that down to a rate that swings.
A trace of the worst showed something else. While it starved, its viewers' uplinks were 4.4 Mbit/s on average, and their estimates 2.2.

[The estimator](90-uplink.md) takes a queue for its own, sends slower to drain it, and takes the slower rate for the line's. A TCP transfer keeps the queue full whatever we do, so
the estimate fell to about 3% of the line, as LEDBAT's does. It then took 8 s to come back, and transfers last 10. With transfers 30% of the time, half of all upload was lost.
We had promised the household half of its line, and were giving it nearly all.

What the estimator did not know is **whose queue it is**. Ours drains within a second or two of our slowing down. One that does not is another flow's, which is how Copa tells too.
Beside such a flow a viewer now goes on sending a share of what it had before. Three things guard against a line that has really slowed. Each tick of heavy loss halves the share, so does every half minute, and a queue of half a second suspends it.

Those 21 swarms, simulated, with [the changes of the next entry](164-a-few-viewers.md) in every row:

| Share kept, and after how long | `served` | `on_time` | Under 0.99 | The worst | TCP's mean share |
|---|---|---|---|---|---|
| None | 0.919 | 0.945 | 16 | 0.727 | 0.80 |
| 0.25, 1 s | 0.943 | 0.965 | 12 | 0.821 | 0.78 |
| 0.4, at once | 0.963 | 0.980 | 9 | 0.878 | 0.75 |
| 0.4, 1 s | 0.962 | 0.982 | 9 | 0.892 | 0.76 |
| **0.4, 2 s** | 0.959 | 0.979 | 8 | 0.857 | 0.76 |
| 0.5, at once | 0.974 | 0.990 | 7 | 0.946 | 0.73 |

A half serves more, but leaves no slack in the household's half. After one second, a line that fell to 30% was taken for a shared one, and two older tests caught that.
Two more tests caught the first draft, in which loss only suspended the share. An origin took two fifths of a cap that its line never had, so servers keep none. And when every uplink fell to 4%,
`served` with an edge was 0.55 for 0.59, which the halving mends. With that and [later changes](165-asking-the-tabs.md), the 21 have an `on_time` of 0.975, and 8 are under 0.99.
These swarms were chosen for having failed, so the gain elsewhere is smaller.

**What did not help.** Taking cuts back further (to 85% of the best rate seen), a larger reserve at the origin, and more children for it, all left `on_time` within 0.005.
Taking cuts back three times as fast gave 0.008 more `served`. We left that, since a shallow queue already leaves TCP only just its half.

**Left.** In the worst of the rest, the stream runs at 1.7 times its mean for ten seconds, and needs more than viewers then offer. [Entry 109](109-admitting-for-the-peak.md) says what it would cost to admit for that.
