# 1062. No skip after a silent edge

## The problem

With the origin's answers put right ([1061](1061-any-cdn-as-the-edge.md)), a stall of 4 s still froze the median viewer for over 10 s in three runs of six, behind Varnish or nginx.
We first blamed the new limit on copies. The viewers' logs showed otherwise.

Requests queue in the cache behind one that the origin holds, and time out. The viewer takes the edge for down, and probes it. When it answered, the viewer went on from a fresh keyframe
([102](102-when-to-fetch.md)), which left out five generations. But playout was not told, and waited for those until they were too old to play.

## Options

Eight offices, with a cap of 10 Mbit/s, 5% loss and an outage of the edge. Simulated, on 16 seeds. Each cell is the mean `on_time`, the worst, and the mean `stalled`.

| Outage | Always skip | Skip unless the next generation is under 4.8 s old | **Skip only what cannot arrive in time** |
|---|---|---|---|
| 2 s | 0.988, 0.985, 0.078 | 0.991, 0.985, 0.064 | 0.999, 0.990, 0.036 |
| 4 s | 0.976, 0.933, 0.096 | 0.976, 0.933, 0.096 | 0.983, 0.937, 0.083 |
| 6 s | 0.926, 0.901, 0.136 | 0.926, 0.901, 0.136 | 0.927, 0.904, 0.136 |
| 10 s | 0.819, 0.771, 0.204 | 0.819, 0.771, 0.204 | 0.819, 0.780, 0.205 |

The last is no new rule: the schedule already jumps when a generation is too old. So the skip after a probe is deleted. It had been chosen on outages of 10 s alone.

## What is left

In one of ten runs since, the median viewer behind nginx still waited 10.4 s. It did not recur in 20 more runs of nginx alone, so there is no log of it.
The likely cause is the other jump: it too passes over generations that playout then waits for.
