# 7305. Live subtitles ended when their pipe was made again

**Found by** the outside check of 0.7.0, reports 8. A captioner's script ran `rm` and `mkfifo`, and no later cue was read.

**The cause.** The reader waited in `open` for a writer of the deleted pipe, and gave up at any error.

**The fix.** `NamedPipe` opens without waiting, and looks at the path's inode every 50 ms while nothing comes. It opens the pipe again before closing it, so no writer meets it without a reader. A missing pipe is warned of, and tried again.

**Tests.** `cues_are_read_from_a_pipe_that_is_made_again`, and `live_subtitles_end_when_their_pipe_is_made_again.py`, which no longer passes on a warning.
