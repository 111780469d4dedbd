# 1836. Two steps of the program clock passed for jumps

**Found by** the second outside check of 0.5.0. When the clock wrapped, `stream.m3u8` dropped all up to the next keyframe. With slides 3 s apart, there was no HLS at all.

**The cause.** Any step backwards, or of over 2 s, was a discontinuity that took no time. ffmpeg writes the clock only with a picture.

**The fix.** Steps are taken round the wrap. One of up to 10 s is time if sound filled it, or the step before was as long. So silent slides lose only their first step.

**Tests.** Those in `ts/pcr.rs`, `hls_drops_video_when_the_clock_wraps.py`, `slides_from_a_pipe_have_no_hls.py`.
