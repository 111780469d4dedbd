# 3210. A line was judged by its first packets

**Found by** our own simulation (journal 1324). A browser with 55 Mbit/s took its line for too slow half a second after its first parent spoke, and stayed out for 10 s.

**The cause.** A newcomer may fall only 0.1 s behind, so two bad samples were enough.

**The fix.** No line is given up before it has been sampled for a second. We did not find that one browser again, so only the unit test shows the gain.

**The cost.** A line that really is too slow is told so up to 0.9 s later.

**The test** is `a_newcomers_line_is_not_judged_by_its_first_second`.
