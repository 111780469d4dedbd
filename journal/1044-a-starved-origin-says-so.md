# 1044. A starved origin says so

**The problem.** A viewer on HTTP blames its own line if fetches are slow [and the origin is slow to answer too](542-a-slow-server-is-not-a-slow-line.md). An origin that is short of processor causes both, so such viewers [stopped for 10 s](910-refused-by-the-origin-beside-a-sound-edge.md), and were told something false.

| Option | Why, or why not |
|---|---|
| Never blame the line | A viewer whose line is really full would keep a lease that it cannot use, and not be told why it skips. |
| Say how long each request waited | A request by WebSocket has no time of arrival from the kernel. |
| **One bit in each answer** | Chosen. It is set if a tick has been over 100 ms late in the last 3 s, and takes no bytes otherwise. |

With the origin run only every 0.28, 0.48 or 1 s, and the edge slowed with it, the line was blamed in **22 simulated runs of 36 without the bit, and in none with it.**

**What it costs.** The bit stands until the viewer's next answer, which is up to 25 s later. A line that fills just after the origin has stalled is found that much later.

**What is left.** Until its first answer from the starved origin, a viewer still counts the wait for it against its line. And an origin whose uplink is full, or whose socket overflows while its timers keep time, does not set the bit.

The audit's `ailing` broadcast could not confirm the fix, at a load of over 180 on 32 cores. Its offices decoded 98.0% and were never told that their lines were slow, against 95.0% with 0.4.0, but many other checks missed in both runs. So its mark stays.

**The test** is `a_viewer_is_not_told_that_its_line_is_slow_while_the_origin_is_starved`.
