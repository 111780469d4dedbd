# 1709. A lost cover repeated video under retention

Found by the outside check of 0.5.0, recording 13. An export gave pictures `300-599 350-599`.

**Cause.** Only the first segment of input named the run.

**Fix.** Every segment does. Input that 0.5 saved is as it was.

**Test.** `under_retain_a_lost_cover_repeats_no_video`, and `spoilt_cover_repeats_video_under_retain.py`.

**Cost.** 45 bytes a segment.
