# 439. With a ladder, a short gap in the input cost 9 s more

**How it showed.** After 2.5 s of lost input that began just after program tables, the picture stood still for 9 to 10 s more, in 12 of 18 runs.

**The cause.** ffmpeg is behind if it has long held more than 1.5 s of video, and is then given nothing. That was measured from the first timestamp to the last, so the gap counted as video.
ffmpeg held only a few frames and was waiting for more, which it did not get until it was killed as hung.

**The fix.** A step between frames counts for 0.2 s at most. Also, a piece with no picture in it no longer begins a drop. The last sound of an encoder that had gone was lost that way.

**The cost.** Below five pictures a second, a slow ffmpeg is noticed later.

**The tests.** `a_gap_in_the_input_is_not_taken_for_video_that_ffmpeg_holds`, and `audit/cases/media/ladder_deadlocks_after_input_gap.py`.
