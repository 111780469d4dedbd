# 1382. Why a browser is further behind with an edge

**The problem.** In `make compare` a picture is 1.4 s behind with no edge, but 1.9 s with one, and stalls more. [1251](1251-an-adaptive-buffer.md) did not say why.

**The cause.** The simulator shows the same, for 16 browsers behind a cap of 8 Mbit/s. Each quick start has the edge fetch two seconds of the past, and then the live stream. Seeding had already booked most of the cap, so for a few seconds its pushes waited,
and a generation's usual age went from 0.5 s to 0.85. With a newcomer every 5 s, every buffer's memory holds such a spell. Real browsers had ages of 0.56 s, 0.89 and 1.16 at the 50th, 90th and 99th percentiles.
They need 0.35 s more for MPEG-TS to get through its demuxer, and keep a margin of 0.25, which comes to the 1.8 s that they showed.

Means of 15 simulated seeds. From the second part on, all have the quicker speeds.

| | Delay: median, 90% | `stalled` | Age: median, 90% | Join: median, 90% | `offload` |
|---|---|---|---|---|---|
| No edge | 1.20, 2.36 | 0.0015 | 0.44, 0.66 | 2.16, 6.5 | 0.80 |
| An edge | 1.49, 2.13 | 0.0036 | 0.55, 0.88 | 1.31, 2.6 | 0.73 |
| The same, with a cap that is one copy larger | 1.36, 2.05 | 0.0027 | 0.47, 0.74 | 1.12, 2.4 | 0.69 |
| The buffer forgets its time on HTTP | 1.49, 2.14 | 0.0040 | 0.55, 0.88 | 1.26, 2.6 | 0.73 |
| And **each speed comes at half the excess** | 1.46, 2.13 | 0.0036 | 0.55, 0.89 | 1.32, 2.6 | 0.73 |
| And 250 ms for a need that came once, not 400 | 1.42, 2.13 | 0.0040 | 0.56, 0.89 | 1.27, 2.6 | 0.73 |
| | | | | | |
| A later build | 1.49, 2.12 | 0.0034 | 0.55, 0.88 | 1.29, 2.7 | 0.73 |
| The edge's part of the cap is freed with its last lease | 1.49, 2.10 | 0.0031 | 0.55, 0.89 | 1.33, 2.7 | 0.73 |
| And **a start's lease goes back after 0.6 s,** not 1.5 | 1.49, 2.10 | 0.0041 | 0.55, 0.88 | **1.19, 2.3** | 0.72 |
| **The edge's part stays reserved,** for 20 s | 1.45, 2.12 | **0.0024** | 0.55, 0.85 | 1.33, 2.8 | **0.76** |
| For 15 s, and repairs at 1.1 s, not 2 | 1.45, 2.09 | 0.0022 | 0.58, 0.89 | 1.28, 2.9 | 0.74 |
| For 15 s, and a start 0.4 s nearer to live | 1.41, 1.87 | 0.0034 | 0.55, 0.84 | 1.32, 2.6 | 0.76 |
| **For 15 s, and the lease goes back after 0.6 s** | 1.47, 2.09 | 0.0030 | 0.56, 0.87 | 1.20, 2.4 | 0.75 |

The last row looked best, but **none of this is on `main`.** With the quicker speeds, one of the first seeds of `viewers_who_have_only_the_edge_follow_a_takeover…` stalled for 0.023, where 0.02 is allowed, so we dropped those.
The other two changes are commit `d2f88910`, on the branch `s3-instant-reserve`. They pass the simulated tests of the edge and the standby, but have not been timed with real browsers.

Over half of these stalls are in a visit's first two seconds, where the simulator has no opening, so more starts mean more of them.

**Our wrong guesses** were that the buffer remembered its start, and that the edge held its part of the cap for too long. It held it too briefly: seeding took it back just in time to lose it again.
The cost is that an edge which dies just after a start is counted on for 15 s, not 5.

**What is left.** A cap of four streams cannot carry two and a half copies of seeding and the edge's bursts too. So 1.4 s is missed here, and each way of forcing it gave more stalls.
The slowest tenth of first pictures are visits that a budget of 30 Mbit/s refuses, since a start is counted as if it would be renewed.
