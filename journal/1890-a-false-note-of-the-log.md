# 1890. `export` said falsely that the log may have more

**Found by** the outside check of 0.5.0, among the leads of reports. It did not repeat in 16 plain runs.

**The cause.** By reading: the end of a broadcast is signed seconds after its last video, and is in the log up to half a second before the cover says that the input has been saved that far.

**The fix.** The end is not counted as video.

**Tests.** `an_end_that_has_just_been_logged_is_not_taken_for_video_that_the_input_lacks`, which puts the earlier cover back.
