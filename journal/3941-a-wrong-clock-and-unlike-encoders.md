# 3941. A join of unlike encoders may trust a wrong clock

**Found by** the tenth outside check, and still open. One encoder had constant quality and no B-frames, and the other 400 kbit/s and three. Their folders had about 30 s of a moving scene in common, and the standby's clock was 50 s slow. The export had the end of the match first, and 32 s twice. It lost nothing, and named the place.

**Cause,** by reading. The sizes of these encoders' pictures only just fit, so some probes fail. [Journal 3604](3604-a-replay-taken-for-a-wrong-clock.md) made that worse, since it needs the very first and the very last probe to fit. Of six starts of the standby's feed, three were joined wrongly before that change, and all six after it.

**Why it is not fixed.** No fix was built. The check of the ends is what tells a replay from a wrong clock, and a mistake the other way loses video. Relaxing it would also mend only three of the six. A full fix needs other evidence than sizes, such as decoding both ends at the lag that is guessed.

**Test.** `recording/join_of_unlike_encoders_trusts_a_wrong_clock.py` is marked, with the floor that such a join loses no picture. Its control, whose clocks agree, lacked one picture where it changes to the encoder with B-frames. The export names that place, and the cause has not been traced.
Its encodes have one thread, so that they do not depend on the machine's cores. Those were joined wrongly before journal 3604 too.
