# 1254. A worker that sleeps between ticks

**The problem.** At 6 Mbit/s the worker is woken 750 times a second, and that costs more than the datagrams do.

It now blocks in `Atomics.wait` for 16 ms in every 20. Datagrams queue meanwhile, and each is given to the core with the `receiveTime` of its frame, so that the measure of queues is not disturbed.
It stays awake if the browser lacks either, for datagrams on a data channel, and for its first 8 s.

`make receive-cost`, both at once on an idle machine:

| | Cores above a plain player | A generation's usual age |
|---|---|---|
| Awake | 0.327 | 0.327 s |
| Sleeping | 0.297 | 0.338 s |

**That is 9%, and we had hoped for 30.** A prototype had saved 0.07 cores of 0.42. Most of what remains is in the browser's own network threads, which only fewer packets can cut.

## Not built

| Idea | Why not |
|---|---|
| Sleep while forwarding | The pacer's burst is 10 ms and the target for a queue is 8. In the prototype one uplink's estimate fell by half. So a browser with children saves nothing |
| Blocks of 1,330 bytes, not 1,099 | 0.04 cores in the prototype. But a block's size belongs to the generation, and packets are recoded from link to link, so one path that cannot carry them would need fragments |
| A shorter header | The processor's cost goes by packets and not by bytes, and Noise's 22 bytes are what ties a datagram to a peer's key |
