# Why Firefox's tests fail on a busy machine

[Entry 604](604-a-wait-that-was-taken-for-a-queue.md) confirms the second cause, and fixes both.

## How it shows

`firefox.test.js` gives a browser 45 s to forward 2 MB. At a load of 185 on 32 cores, three copies of it at once passed 4 times in 9. A starved browser's estimate of its uplink fell from 15 Mbit/s or more to under 1 once it had a child.

## What we found

We ran that file once on two cores of a busy machine, with the pages' diagnostics on. The Firefoxes mostly forwarded 0.1 to 0.6 Mbit/s of a 2 Mbit/s stream, on links with no limit, while Chromium forwarded 0.5 to 2.2.
Two children gave up as `Underfed`. The run shows one cause, and points to a second.

1. **One busy second sets the limit for the processor from what was being sent, and not from what could be.** A Firefox was busy in the second in which its first child came, when it had sent almost nothing.
   `ProcessorLimit` cut it to its floor of 30 kbit/s. That grows by a quarter each second, so it needs 19 s to carry the stream again. The child left after 4 s.
2. **A wait for a processor is probably taken for a queue on the uplink.** That limit was lowered only once in the run, so it cannot explain the rest. A viewer's `UplinkEstimator` cuts on the word of one child, with no patience,
   once packets are 8 ms later than usual. A packet is stamped and timed in the browser's worker, so any wait between there and the network counts, in either browser. We did not log the estimate itself.

Random jitter is not the same thing. In the simulator, one browser still fed another with 100 ms of it, and forwarded half as much only with 200 ms.

## What to try

For the first, never lower the limit after a second in which forwarding was too small a part of the work to be its cause. For the second, have a node that knows that its timers were late discard the delays that it measured in that time.

The Chromium that stayed `full` for 90 s in `package.test.js` was not traced. A child that gives up as `Underfed` asks again after 5 s, so a parent that stays throttled might explain it.
