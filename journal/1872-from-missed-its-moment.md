# 1872. `--from` missed its moment after reconnections

**Found by** the outside check of 0.5.0, recording 17. A clip was 0.26 s later for each.

**The cause.** MPEG-TS is given a pause between two encoders, which `--from` did not count.

**The fix.** The index asks the restamper where the next encoder would begin.

**Tests.** `from_counts_the_pauses_between_encoders`, `from_misses_its_moment_after_reconnections.py`.
