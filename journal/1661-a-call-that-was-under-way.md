# 1661. A lost viewer keeps the call that would save it

**The problem.** In "two machines play a scenario", a tab behind a symmetric NAT can reach only two peers, and both are frozen at once. The test wants it served half of the time.
While [tracing another fault](1660-watching-every-frame-again.md) we saw it served 0.45 to 0.89. 0.4.0 gave 0.63 to 0.91 in five runs, so this is old.

**The cause.** The tab's diagnostics showed it call the origin about 2 s into the silence, and hang up a second later. By then it had heard no parent for so long that it took itself for cut off, and let go of everyone.
It called again, which took 1.5 s more, and in one run never opened. It had also thrown away its place in the stream, so it skipped what it could have fetched.

**The change.** A lost viewer lets go only of parents that are older than the silence. If it is still calling the origin, it keeps its place in the stream, as one that changes network does.

| The tab's `served`, on a busy machine | Runs | Median | Worst | Runs that skipped |
|---|---|---|---|---|
| Before | 23 | 0.72 | 0.62 | 23 |
| After | 15 | 0.91 | 0.39 | 0 |

What is left of the median is its wait to start. The two runs under 0.83 came together, with over 250 processes waiting for 32 cores. In the worse of them the tab was queued for 10 s before it first played.

**A wrong guess.** A test with whole apps passed without the change too. An app's handshake gives up and starts again quickly, so it loses little. The unit tests hold the rule itself.
