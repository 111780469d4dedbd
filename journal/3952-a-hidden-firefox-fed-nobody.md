# 3952. A hidden Firefox once fed nobody

**Found by** "a hidden Firefox feeds another by RTP", which failed in one whole run of the tests, beside other load. Both browsers played, but the origin fed both, and the first forwarded nothing in 45 s. They had been slow to start.

**Not traced.** It did not repeat in 190 runs with diagnostics on, at loads of up to 95. In the slowest of those, the giver had measured an uplink of 1.1 Mbit/s, and took 25 s where most take 8. So it may be [a wait for a processor that was taken for a queue](604-a-wait-that-was-taken-for-a-queue.md). The test is unchanged.
