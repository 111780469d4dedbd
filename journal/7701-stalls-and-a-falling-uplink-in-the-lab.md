# 7701. Stalls, and a fall in the origin's uplink, in the lab

**The problem.** Many known bugs showed "only on a busy machine", and no seed could replay one. The lab's `pause` comes once, and excuses the viewer from all that it misses. The origin's uplink had no limit.

**The choice.** `stall` is a fault of its own, which excuses nothing. Its gaps are exponential, so that it cannot fall into step with a tick. A stall ends before any other fault stops its host, so faults need not know of each other. `origin_throttle` is a multiple of the cap, since the origin's link has no rate of its own.

**The check.** With 30% stolen in stalls of 0.1 to 0.4 s, simulated apps reached a delay of 7.25 s and played 95.8%. Real ones under SIGSTOP had reached 7.2 s and played 96.8% ([7702](7702-our-own-stalls-add-no-delay.md)).

**What is left.** The edge cannot be stalled. In the simulator a stalled browser's video element stands still too, and we have not compared that with Chromium.
