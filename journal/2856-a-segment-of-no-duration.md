# 2856. An HLS segment could be listed with no duration

**Found by** the fourth outside check, as a lead: ffmpeg once rejected a local segment's `EXTINF`.

**The cause.** A frame's duration is known only from the next frame. A segment of one frame, just before a skip or a stall, was listed as 0.000 s. A unit test shows that. We did not repeat it with real programs.

**The fix.** Such a segment is listed as 1 ms, at the origin too.

**The test** is `a_segment_of_one_frame_has_a_duration`.
