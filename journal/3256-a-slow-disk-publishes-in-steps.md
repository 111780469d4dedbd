# 3256. A slow disk publishes in steps

**Found by** the audit's `ailing`. With syncs of 0.7 s, the standby took over in some runs, and viewers lost 2 s of video for nothing.

**Cause.** The standby judged the origin's lag at every moment, and so at its worst: just before a sync ended. That is a generation and two syncs, or 1.76 s, and more where the log begins a segment, and so syncs twice. It allows about 1.9 s.

**Fix.** It judges the lag as of the origin's last progress. One that has made none for 1.75 s is judged as of now, so a hung disk or a lost feed is replaced about as soon as before.

We did not allow for the longest gap in the origin's progress instead. A feed that stuttered and then stopped would have been replaced a second later.

**Test.** `an_origin_whose_syncs_take_700_ms_keeps_its_place_when_a_write_needs_two`.

**Cost.** An origin whose feed slows down is replaced up to one generation's time later.

`make paired` showed no change in the three sets that lose an edge, or a tracker and the origin, with three seeds each. It ran 3255 and 3256 together. The whole of it was not run.
