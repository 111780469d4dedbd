# 543. A crowd's cost in quality, and lines that barely suffice

We tried to fix both of these, and did not. All figures are simulated. [782](782-a-crowd-took-the-cap.md) has a later fix for the first.

## A crowd lowers the rendition of those who are watching

The first guess was that strong viewers give too much of their uplinks to the crowd's rendition. But in the worst seed of `crowd_lowers_the_rendition.toml` none does.
It is the origin's cap that moves. The best rendition's swarm is short by itself, and lives on the part of the cap that nothing else asks for. The crowd is let into a lower rendition on that same part.
The best one then shows as overloaded, and its weakest viewers step down.

| Six seeds | The early viewers' mean `quality` | The worst | The crowd's `served` |
|---|---|---|---|
| With no crowd | 0.984 | 0.936 | |
| As it is | 0.954 | 0.866 | 0.71 |
| Viewers help only while their own swarm's load is under 0.8 | 0.957 | 0.866 | 0.72 |
| Lower renditions grow only on what higher ones leave of the cap | 0.962 | 0.883 | 0.70 |

The last is a step in the right direction, but a swarm asks the origin for less than it counts on when it states its load. A whole fix would make those two the same.

## Lines that barely carry the stream start, and then skip

In `thin_lines_start_and_then_skip.toml` such viewers play 0.64 of what they are owed, over six seeds.

| | `on_time` |
|---|---|
| A budget that leaves more for repairs ([540](540-a-step-down-that-froze.md)) | 0.64 |
| A budget of at least 1.15 times the stream | 0.66 |
| A line must carry 1.5 times the stream, and not 1.15 (three seeds) | 0.23 |
| No first picture while the line is known to carry under 1.4 times the stream (three seeds) | 0.70, with `served` down from 0.44 to 0.07 |

A stricter rule only stops them once they have started, since a viewer learns what its line carries by filling it. It would have to measure its downlink before its first picture, which would delay everyone's.
