# 1837. A live subtitle was shown again

**Found by** the second outside check of 0.5.0, after a stall of the encoder's link.

**The cause.** Each repeat of a cue was placed by when its keyframe arrived, and a backlog's all arrive at once.

**The fix.** A cue keeps the place in the video where it was first put. One that is written during a stall still goes with the first video after it, and so comes early.

**Tests.** `a_live_cue_is_not_repeated_through_a_backlog`, `hls_shows_a_live_subtitle_again.py`.
