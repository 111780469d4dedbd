# 435. Negative composition offsets made decoding times go backwards

**How it showed.** From CMAF with B-frames, the MPEG-TS for players had a DTS that went back at 182 of 750 pictures. hls.js sorts by it, decoded 7 of 175 pictures rightly, and gave up.

**The cause.** CMAF may show a picture before its decoding time. The muxer then lowered that one picture's DTS to its PTS.

**The fix.** Every DTS is moved back by one amount, which only grows, up to 0.5 s. Learning it from the first negative offset would be too late, because the picture before has already gone out with its DTS.
But in such a stream a keyframe has no offset, and a picture that is shown late always comes before those that overtake it. They are early by no more than it is late, so its offset is enough.

**The cost.** That amount can be a frame or two more than is needed. No PTS changes.

**The tests.** `negative_composition_offsets_give_mpeg_ts_whose_decoding_times_only_rise`, and `audit/cases/media/cmaf_negative_offsets_garble_hls.py`.
