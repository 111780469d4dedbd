# 7461. Sound that lags never came back

**Found by** a tester's check of [the silence in gaps](7420-a-listed-sound-that-brought-nothing.md), which brought it in. A feed's sound was muxed 1.2 s after its picture, with a keyframe each second. After one gap in that sound, the HLS of `watch` was silent for good.

**The cause.** Sound that is due before the end of the last silence was dropped as stale, and silence took its place. If the lag is a segment or more, all the next segment's sound is then stale too.

**The fix.** A muxer holds sound only once, so a second segment in a row with only stale sound keeps it.

**The cost.** Such a feed loses one more segment's sound, and what follows overlaps the silence by its lag.

**Tests.** `sound_that_lags_by_a_segment_is_heard_again_after_a_gap`, and `core/lagging_sound_stays_silent_on_the_hls_of_watch.py`.
