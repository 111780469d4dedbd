# 3787. A change of an HLS ladder repeats a segment in the export

**Found by** the ninth outside check. It is **not fixed**. When the best rendition was withdrawn, the export had 50 pictures twice, once from each rendition. That came with [saving the segments](3640-an-hls-input-is-saved.md). A restart on a stale low-latency playlist repeats 124, about as many as before.

**The cause** of the first, from the code. The new ladder begins at its newest segment, whose number has been saved already with other bytes. Passing over it by number alone was not tried, since that would lose a segment of a packager that starts again. The second has not been traced.

**Test.** `change_of_ladder_repeats_hls_input.py`, which is expected to fail.
