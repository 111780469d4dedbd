# 1873. A second export as MP4 was refused falsely

**Found by** the outside check of 0.5.0, recording 18. After an export beside a live origin, 7 of 8 were refused.

**The cause.** The first had closed its last chunk early, and the two were compared byte for byte.

**The fix.** From the first chunk that differs, their samples are compared. Leaving that chunk out of the first export would have left out saved pictures.

**Tests.** `an_export_replaces_one_that_stopped_within_a_chunk`, `second_export_is_refused_falsely.py`.
