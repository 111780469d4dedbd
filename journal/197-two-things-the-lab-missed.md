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

## A packet one byte too long

Blocks are cut so that a coded packet exactly fills one of Chromium's SCTP packets: 1,160 bytes ([142](142-a-tabs-bytes.md)). One more byte of header
would split it in two and nearly double its loss, and the simulator would have charged one byte. It now splits such datagrams, and counts them.

A test allows 1% of packets to be split, since probes and batches of manifests are longer by design; they are 0.2% in `few.toml` on data channels. With the
limit lowered by one byte the test sees 2.6%, and fails. Our first mutation, blocks of 1,100 bytes, was not caught, and rightly: generations
are whole transport packets, so a full one still has blocks of 1,099.

The same blind spot lay at UDP's limit of 1,252 bytes. A real receiver ignores a longer datagram, but a simulated one sees only the 8 bytes that stand in
for the payload, and the sender's check was a debug assertion. The simulator now stops on one in every build.
