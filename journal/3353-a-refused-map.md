# 3353. One 503 for `EXT-X-MAP` cost a logged segment

**Found by** the seventh outside check. The export lacked each segment that was fetched while its initialisation section was refused, though the next one brought the same section.

**The cause.** A section was named by its own digest, so one that could not be fetched had no name, and nothing tied the segment to it.

**The fix.** It is named after the first segment that uses it, and `export` waits up to 30 s of the log for its bytes. The origin also asks twice, as it does for media.

**Tests.** `an_initialisation_section_that_comes_late_serves_the_segments_before_it`, `refused_map_loses_a_logged_segment.py`.
