# Thin lines, with an edge and a ladder

**The problem.** Even with an idle origin, a tab with an uplink of 90 to 500 kbit/s lost about nine seconds of its first minute. Its stories showed three causes.

1. A dozen handshakes began together with the quick start, and kept TCP's acknowledgements from getting out.
2. It stayed on the top rendition, skipping. It stepped down only after 2 s with nothing to play, and the odd generation kept coming.
   Or it [fell back on the edge](102-when-to-fetch.md), still at the top.
3. After stepping down it began at the newest keyframe, though its line could now have fetched what it had missed.

## Choices

Sixty thin tabs among 150 other viewers, for 80 s. Simulated means of three seeds, which differ by about 0.015.

| | Thin `served` | `quality` | Join p50, s | Offload |
|---|---|---|---|---|
| Before | 0.823 | 0.47 | 8.3 | 0.84 |
| (3) Resume at an older keyframe of a light rendition | 0.847 | 0.49 | 8.7 | 0.84 |
| (1) Two handshakes at a time until the uplink is probed | 0.870 | 0.55 | 5.2 | 0.83 |
| Both, and a slim uplink steps down once it is 4.5 s behind | 0.873 | 0.48 | 4.2 | 0.85 |
| Both, and falling back is a step down by one | 0.865 | 0.36 | 5.3 | 0.89 |
| All of those, but straight to the lowest | 0.893 | 0.34 | 6.3 | 0.90 |
| **That, and a slim uplink keeps to two handshakes** (four seeds) | **0.905** | 0.35 | 5.1 | 0.89 |

That trades thin lines' `quality` for `served`, and misses the 0.5 that `world-ladder.toml` asks for. It also frees leases. Other tabs join as fast as before, and their `quality` falls by 0.01.

## With one rendition

The gentle join alone did harm there, as it had [before](102-when-to-fetch.md). Thin tabs now got into the swarm, counted as proven, and did worse than on the edge.
So an uplink that cannot acknowledge twice the stream stays gentle, and may fall back at any time. Fifteen thin tabs, twelve seeds:

| | `served` | Join p50, s |
|---|---|---|
| Before | 0.907 | 7.0 |
| Gentle until probed | 0.871 | 1.9 |
| **Gentle while slim** | 0.899 | 2.3 |

At full size that was the wrong thing to measure. Every tab is gentle until its probe ends, and those beside a TCP transfer for good. `world-edge.toml`, seed 1:

| | Tabs' `served` | Tabs' join p50 / p99, s | Thin `served` |
|---|---|---|---|
| Gentle while slim | 0.9958 | 2.03 / 10.5 | 0.49 |
| That, but no falling back once proven, and repairs asked for sooner | 0.9957 | 2.06 / 10.1 | 0.46 |
| That first row, with smaller and shorter leases, so that more fit | 0.9960 | 1.77 / 9.7 | 0.51 |
| **Never gentle** | 0.9974 | 1.60 / 8.1 | 0.50 |

So a tab now joins gently only where there is a ladder. There it is just ahead: `world-ladder.toml` served 0.9950 with it and 0.9945 without, and its thin lines 0.947 and 0.938.
These runs were of a core that also had [the mesh of the origin's children](117-the-last-tenth.md).

## Left

A thin tab still loses about five seconds: it starts at the top, takes 4 to 7 s to find that out, and breaks off in the middle of a keyframe interval.
Starting every tab at the lowest rendition would cure that, but would cost the origin a second join for each.
