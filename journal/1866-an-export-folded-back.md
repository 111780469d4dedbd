# 1866. An export as MPEG-TS went back in time between RTMP and SRT

**Found by** the outside check of 0.5.0, reports 3. 20 s of video was said to last 10.

**The cause.** MPEG-TS was placed by the restamper and CMAF by the assembler, and neither knew where the other had ended.

**The fix.** One more restamper stands where both enter the file. MPEG-TS that was carried byte for byte is exempt, as the manual promises.

**Tests.** `the_next_encoder_goes_on_in_the_same_tracks_and_time_whatever_its_muxer`.
