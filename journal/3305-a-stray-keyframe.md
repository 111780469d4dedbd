# 3305. A stray keyframe put off the jump

**Found by** the check of the promises. [980](980-one-viewer-resumed-late.md) has how it showed, and its likely cause: a viewer jumps to a ready keyframe only after 4 s of broken video, and one keyframe that gets through starts that count again.

**Fix.** It also jumps once it has skipped a second of which nothing came.

**Left.** The first missing generation is still waited for until its deadline. So a stray keyframe from the last 3 s of an outage can still put the return off past 5 s. The script shows the bug too seldom to judge the fix, so the known issue stays.

**Test.** `so_it_is_when_a_stray_keyframe_has_come_in_the_last_seconds_of_that_run`, in the core.
