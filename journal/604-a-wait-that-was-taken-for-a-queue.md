# A wait for a processor was taken for a queue

**How it showed.** On a busy machine a browser forwarded far too little, and [Firefox's tests failed](463-firefox-on-a-busy-machine.md).

**The cause.** We logged each tick of the estimate in two Firefoxes that shared two cores of a busy machine. Their links had no limit, and each sent about 1 Mbit/s.
Every few seconds a child reported one packet as 12 to 96 ms late. That report votes for two ticks, and each halved the estimate. It fell from 18 Mbit/s to between 0.4 and 3, and stayed there.
Chromium did the same, from 16 to 1.1.

The limit for the processor was the other cause that was suspected. One busy second cut it to 30 kbit/s, from which it took 19 s to recover.

**The fix.** A page tells the core how late each timer is, and the core remembers the worst, with a half-life of 10 s (`congestion/timing_noise.rs`).
It takes that much off any reported queue, up to 40 ms. And it waits until congestion has lasted 100 times as long, up to 0.6 s. A real queue lasts, and these did not.

Taking the lateness off was not enough by itself, even doubled. Timers sample few of the waits, and the estimate still fell to under 2 Mbit/s.

The limit for the processor is now cut only after two busy seconds in a row, and triples after each second that is mostly idle.

**What remains.** At a load of 240 on 32 cores, two Chromiums on one core kept their estimates for 50 s. Two Firefoxes on two cores were cut to about 2 Mbit/s.
A test of real browsers can still fail on a machine that stops them for seconds.

**The cost.** A browser whose timers are late gives way to another flow on its uplink up to 0.6 s later, and may keep up to 40 ms more of a queue. We did not measure that with real browsers.
The simulator has no late timers, so its results do not show it. Apps are as they were, but for the limit for the processor.

**The tests** are `a_wait_for_a_processor_is_not_taken_for_a_queue_but_a_line_that_slows_is_followed` and `a_passing_load_does_not_hold_upload_down`.

## Seen once, and not traced

- **A Chromium stayed `full` for 90 s,** and **a browser in `reach.test.js` skipped 167 generations.** Both were on a busy machine, with an origin that can feed only one viewer, so a parent whose estimate had fallen would explain them.
  Neither came back. The second had an app as a parent. An app still cuts its estimate on one late packet, even if it was its child that waited for a processor.
- **A browser with no peers skipped in bursts** at 8 Mbit/s, on a very busy machine. At that rate, and a load of 150 on 32 cores, it skipped none of 2,732 generations in 90 s.
