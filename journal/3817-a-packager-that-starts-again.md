# 3817. A packager that started again cost segments, in silence

**Found by** the tenth outside check, in two ways.

| Fault | Pictures lost before | Now |
|---|---|---|
| A segment is refused, the origin is killed, and meanwhile its packager starts again from 0 | 50 to 150, not named. That came with [taking up a backlog](3784-refused-segments-are-not-tried-again.md) | The refused 50, named |
| A young packager starts again with the same names, and catches up with its old numbers in an outage | 200, not named | 0 |

**The cause.** An entry was known by its number, with its name or a near date. So the new packager's entries were taken for the old one's. They were passed over, replaced what had been saved early, and cleared what was missing.

**The fix.** If a playlist counts from 0 or 1, and dates the last saved entry well after we did, that entry is fetched again. Other bytes mean that the packager has started again. The dates alone could not tell that from a pause.
A run that finds this on starting says so in its first label. `export` then writes what was saved early, and counts what is missing as lost. Namesakes that are over five minutes apart never stand for each other.

**The cost.** After a pause in a playlist that still lists its first segment, one segment is fetched twice, and saving waits for it.

**Tests.** `restart_beside_a_restarted_packager_loses_hls_input.py`, `packager_that_reuses_names_loses_hls_input.py`, and two in `saved_tests.rs`.
