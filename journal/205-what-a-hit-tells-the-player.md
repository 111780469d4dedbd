# 205. What a hit tells the player about its line

## The problem

hls.js chooses a quality from how long its downloads take. A segment from the swarm takes no time if it is there already, and seconds if it is waited for. The first would send the player
to a quality that the CDN cannot sustain when the swarm fails, and the second to the lowest.

## Options

| Option | What is wrong with it |
|---|---|
| Report zero bytes, so that hls.js ignores the sample | Analytics read the same field. |
| Report the player's own estimate back to it | hls.js adds its parsing time to every sample, so the estimate would sink a little with each hit. |
| **Report the time that the CDN took for as many bytes** | It goes stale, which the probe below deals with. |

These were weighed from hls.js's source, and only the last was built. While a request waits, its start time is moved forward, or hls.js would abandon it as too slow.

A player below its best quality takes one segment a minute from the CDN, or it would never learn of a faster line. That costs such viewers 7% of their bytes with 4 s segments.

## Measuring beside the swarm

A download shares the line with the swarm. If the line is the limit, it would have run faster by the swarm's rate. If the CDN or packet loss is the limit, it would not.
We cannot tell which, so the estimate is kept if it lies between the two, and otherwise moves to the nearer.

## What was seen

With nginx limited to 200 kB/s and three renditions, a player with the loader and one without both settled on the middle one. After three segments from the swarm their estimates
were 1,643 and 1,636 kbit/s. The rig cannot limit a downlink, so the case in which the line itself is the limit has only a unit test.
