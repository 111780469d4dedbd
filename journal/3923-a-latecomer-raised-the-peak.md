# 3923. A latecomer raised the peak

**Found by** `two_matches_share_every_port_and_one_ends_while_the_other_plays_on`, which failed 4 runs of 36 on a busy machine. A match with one viewer had a peak of two.

**Cause, by reading.** A viewer who came just after the end was counted beside the one who had only just left.

**Fix.** No reading after the end of the input raises the peak. The test, which is unchanged, then passed 48 runs of 48, eight at a time.

**Cost.** The peak leaves out whoever joined in the last second.
