# Two things that the lab did not notice

## A skip that excused too much

A viewer reports a skip as a range of numbers. Numbers sort by rendition before place, so a skip from rendition 0 to rendition 2 seemed to
contain all of rendition 1, and the check kept it until something numbered higher was played ([115](115-where-the-origins-bytes-go.md)).
A viewer could then drop generations in silence.

Such a skip now covers its own rendition up to the time of its end, and is forgotten once the screen has passed that.

The first attempt only narrowed the range. It raised no alarm in 300 of the soak's seeds, which have few switches. So we made a harsher swarm:
100 viewers on thin links, three renditions, every viewer paused once a minute, and a takeover by the standby. **Two runs of 40 then had false
alarms.** In each, a frozen page had dropped a switch and a takeover together. It had reported every moment, but some of them in a rendition
that it never showed, and the gap had happened to excuse that. So a moment now counts as reported if it was in any rendition of the same
run. 120 runs of that swarm then had no alarm.
