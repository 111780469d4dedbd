# 7720. An office waited beside an idle cap

**Found by** the simulated test `so_does_one_office_that_is_half_of_the_audience`, which missed a `served` of 0.99 on seed 50. All figures are simulated, on that seed.

**A wrong guess:** that it had become worse since 0.7.0, as two redraws suggested. Over 15, 0.7.0 serves 0.986, and so did the later code. 0.7.0 misses on most redraws too, and its first only just meets the limit.

**The cause.** Twelve of the office's twenty viewers fill its third of the edge's budget. The rest turn to the origin's own port, where new leases come after the swarms' growth. While people were joining, that left nothing for seconds on end, although half of the cap was unused. The last waited 15 to 20 s.

**The fix.** A small swarm that feeds itself already lends its room for growth to urgent leases. A lease is now urgent too if it is for the lowest of several renditions, and only its prefix's third keeps it off the edge.

| | Redraws | Mean `served` | Under 0.99 |
|---|---|---|---|
| 0.7.0 | 15 | 0.986 | 11 |
| Before | 15 | 0.986 | 12 |
| A holder whose lease is outgrown does not ask (6251) | 5 | 0.986 | 4 |
| No last chance for a renewal (6300) | 5 | 0.988 | 3 |
| Neither | 10 | 0.988 | 6 |
| A step up counts the whole surplus | 5 | 0.985 | 5 |
| Backing off begins four refusals later | 10 | 0.988 | 9 |
| A newcomer that has stepped down does not wait for parents again | 10 | 0.986 | 7 |
| Both | 10 | 0.990 | 3 |
| **The fix** | 20 | 0.991 | 4 |

The two changes to the viewer were left out, since they bear on every large crowd, and were not tried on one.

**The test** is `an_office_that_has_its_third_is_lent_the_idle_cap_for_the_lowest_rendition_only`.

**The cost.** In an audience of under 200 networks, one of them can take the room that would be lent when an edge fails, at the lowest rendition. The seed still misses on one redraw in five.
