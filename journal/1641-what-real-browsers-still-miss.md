# 1641. What real browsers still miss

[The results](5351-results-up-to-0.6.md#browsers-on-rtp) have three runs by turns with 0.4. We changed nothing after them.

| Goal | Measured | What was tried, and why it stays |
|---|---|---|
| 1.4 s behind live with an edge | 1.9 to 2.0 | The edge's bursts delay a small origin's seeding, and [each way of forcing it stalled more](1382-delay-with-an-edge.md). |
| 0.2% stalled with an edge | 0.27 to 0.84%, where 0.4 had at most 0.07 | See below. |
| A first picture in half the rival's time, in the crowd | 0.69 to 0.85 of it, and our slowest tenth is later | Those are visits that [the budget refuses](1382-delay-with-an-edge.md). |
| A first visit in 0.8 s | 1.15 to 1.28 | [Four downloads must all escape 5% loss.](1380-the-waterfall.md) |
| 1.3 s with no edge | 1.8 to 2.1 | So small a cap [grants no quick starts](1252-quick-starts-for-all.md), and calling peers while the core loads was not built. |
| Joins of 1.5 and 4.5 s in `tabs`, simulated | 2.07 and 6.83, as in 0.4 | [A first link alone takes 1.3 s.](1324-what-is-left-of-joins-and-skips.md) |
| 1.2 times the rival's processor | 1.30 to 1.65 | A browser that forwards [cannot sleep](1254-a-sleeping-worker.md). |
| Receiving at 0.7 of 0.4's cost | 0.87 to 0.90 | It was 0.95, 0.66 and 0.79 while the page [rested between frames](1383-watching-fewer-frames.md), but that broke promise 2. |

## When the stalls come

In the simulator, over half come in a visit's first two seconds, and we had meant to start further back. **Real browsers differ.** `TRACE=1 make compare` showed 18 stalls in three runs, of 0.5 to 1.4 s.
Three came in a visit's first 6 s, and fifteen after 15 to 35 s. None came later, and no visit had two of those fifteen.

So the buffer shrinks before it has met its first late supply, and is right afterwards. A buffer that kept a reserve until it had half a minute to remember should cure most of them,
at a cost in delay, which already misses its goal. We have not tried that.

`d2f88910`, on the branch `s3-instant-reserve`, stays there. It takes simulated stalls from 0.34% to 0.30, and runs that vary from 0.27 to 0.84 could not confirm that.
