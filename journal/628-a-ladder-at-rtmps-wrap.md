# 628. A ladder lost pictures at RTMP's wrap

**How it showed.** [The fix for the stall at the wrap](445-lost-packets-and-a-wrap.md) had not been run with a real ffmpeg. When it was, the picture no longer stood still, but 12 of 350 pictures were lost.

**The cause.** ffmpeg was replaced at the wrap, and the next could begin only at a keyframe.

**The fix.** At the first keyframe in the last minute before the wrap, the timestamps that ffmpeg is given move on by 2²⁴ ms, which takes them past it. So ffmpeg is replaced at a keyframe. All 350 pictures now come through.

**The cost.** None beyond that of any restart.

**The test.** `a_transcoder_of_flv_is_replaced_at_a_keyframe_and_never_meets_the_wrap`. It replaces the test of journal 445, which asked only for a restart.
