# 3600. A match of 0.5 could not be restored

**Found by** the ninth outside check. A match was added under 0.5.0, and an earlier `streams.json` was restored after the upgrade. `stream add derby.1` was refused, and `stream add derby` made other keys, so its link and its tickets were lost.

**Cause.** Since journal 1740 every new id has a random ending, and only such an id could be added again.

**Fix.** An id with no such ending is taken if its folder has a link with that id's key. So nobody can choose an id for a new stream. Streams of 0.5 with one name share their paths, so only the last can be restored.

**Test.** `a_match_of_release_0_5_comes_back_by_its_id`. The finder's script, which runs the real 0.5.0, failed before and passes now. The fix costs one read of a file when an id is added.
