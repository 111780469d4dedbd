# 246. Finding a thin line before it has choked

**The problem.** A browser starts on the best rendition, since [it knows nothing of its line](218-step-down.md#thin-links-which-still-fall-short) until it has filled it. On a thin line its first fetch and its
handshakes then starve each other for seconds. When it did step down, the new subscription began all those handshakes again.

A slow first fetch is evidence after 0.6 s, but it may be the edge that is slow. The origin can settle that: if the line is full, the origin too is slow to answer. So a browser whose first fetch is late renews its lease at once.
If the answer takes 100 ms longer than usual, it leaves the swarm for the edge alone, takes the lowest rendition, and stays out across the switch.

On a small cut of `world-ladder.toml`, simulated, eight seeds each:

| | Thin lines: `served` | Everyone: `served` | Other browsers: `quality` |
|---|---|---|---|
| As it was | 0.920 | 0.982 | 0.978 |
| A late first fetch is enough | 0.963 | 0.992 | 0.928 |
| Ask the origin after 0.7 s | 0.957 | 0.989 | 0.973 |
| Ask after 0.5 s, and allow it 50 ms | 0.963 | 0.991 | 0.963 |

A timer alone serves as many, but sends good lines down with the bad. We ship 0.6 s and 100 ms, between the last two rows. With an edge 150 ms away, thin lines went from 0.920 to 0.954.
Offices lose a little, from 0.999 to 0.995. On a longer cut, staying out across the switch gave 0.959 alone, the timer 0.967 and both 0.979, from 0.951.

One late answer is all the evidence. So while the origin's own uplink is slow, a newcomer on a good line is sent down too. With no ladder it does nothing, since we did not measure that. **It does not raise the thin lines' quality,** which stays under 0.4 where the scenario expects 0.5.
