# 1101. A recording that resumed too soon

**The problem.** `a_disk_that_another_program_fills…` failed now and then. Run 24 times at once, it failed 15 times, always with two gaps in the recording where it expects one.

**The cause.** The test was right. Saving stops for two reasons: the disk is under its floor, or a write finds no room. Only the first waited for a quarter more room before resuming. After the second, the origin trimmed its log and let go of its reserve, which could put the disk just above the floor. It resumed, and stopped again a moment later.

We first guessed that the record of the gap was written twice. The reader already merges those.

**The fix.** A write that finds no room now counts as a full disk, so both wait for the same room. The test then passed 24 times of 24.

**The lesson.** The test had passed in every ordinary run. Many copies at once found the fault in under a minute.
