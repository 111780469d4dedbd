# 445. Lost packets were not counted, and a ladder stalled at RTMP's wrap

**How it showed.** MPEG-TS that had lost whole packets, as over UDP, showed no damage. With `--ladder`, the picture stood still for 9 s when RTMP's 32-bit timestamps wrapped, after 49 days.

**The cause.** Only bytes between packets were counted. And 2³² ms is a whole number of turns of the clock of MPEG-TS, on which jumps are looked for, so the wrap looked like none and ffmpeg was not replaced.

**The fix.** A step in a continuity counter is a place of damage, unless the muxer has flagged it. Any step back in FLV's own timestamps starts another ffmpeg.

**The cost.** A splice that is not flagged counts as damage too. At the wrap, pictures are lost up to the next keyframe.

**The tests.** `packets_that_are_lost_whole_count_as_damage` and `a_transcoder_of_flv_is_told_when_the_timestamps_wrap`. The wrap was not run again with a real ffmpeg.
