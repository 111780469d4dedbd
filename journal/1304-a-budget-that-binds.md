# 1304. A budget that binds

In `league-tight`, 60% of the budget lay idle. Three things took it.

| | Before | Now |
|---|---|---|
| A lease's gain and burst | 1.12 and 2 s, so 1.32 times the stream in ten seconds | 1.03 and 1.2 s, so 1.15, once half of the budget is taken. One who is behind gets the old terms. |
| The share that renditions above the lowest may fill, when softening | 0.65 | 0.82 |
| Arrivals, for whom room is kept | Every new lease, so each change of rendition counted and caused more | The rise in the number of places, and refusals |

A stream that swings keeps the old terms unless renditions can be recalled, since what the leases gave up would have to be kept in reserve.

Simulated at 0.3 of the size and half the rates, seed 1:

| Share; margin for arrivals | `quality` | `served` | `join_s.p99` |
|---|---|---|---|
| 0.82; 1.5 | 0.539 | 0.9967 | 11.7 |
| 0.90; 1.5, and fuller swarms | 0.544 | 0.9961 | 11.3 |
| 0.82; 1.5, fuller swarms, and no reserve for busy scenes | 0.550 | 0.9974 | 7.7 |
| 0.86; 4 | 0.533 | 0.9980 | 7.0 |
| 0.82; 4, chosen | 0.527 | 0.9991 | 5.8 |

Higher shares buy little quality, and make newcomers wait.

## Why 0.70 is not reached

It needs about 5,600 Mbit/s of video. In the last minute of a full-size run, lanes carried 3,570 and the edge 1,000.
Uplinks as full as in `league` would add 440. A hard bound cannot add more than 350: the burst, HTTP's overhead and the price's headroom hold 1.38 for each 1 of the mean rate.
Both at once would leave no reserve anywhere, and that run has a scene of 20 s at 1.2 times the mean.

## What it costs

In `league-tight`, `stalled` is 0.00205, just over its limit of 0.002. At a seventh of the size it rose from 0.0006 to 0.003.

An office that comes all at once still waits. In three draws each, `served` in `office-63` rose from 0.943-0.956 to 0.962-0.970,
and in `office-67` fell from 0.986-0.994 to 0.974-0.994. There, one more viewer keeps the best rendition while the rest wait. Why it is not recalled has not been traced.

## A slow stream that outgrows the limit on requests

A lease is now also outgrown when its requests are, as [726](726-a-limit-that-came-late.md) proposed. The newest places then go.
