# 437. With a ladder, the first second's frame rate held for ever

**How it showed.** An input that opened at 5 pictures a second and went on at 50 kept 92 of 630 pictures, with no warning.

**The cause.** ffmpeg set its encoder's time base from the rate that it guessed while probing, and dropped pictures that fell on the same tick.

**The fix.** The time base is 90 kHz. x264 is told to share out its bits by timestamps, without which that alone multiplies the bitrate.

**The cost.** x264 then needs the next picture's time before it codes this one, so a ladder is about one frame later. A viewer was 1.1 s behind, against 1.0 to 1.1 s before, on a busy machine.

**The tests.** `a_ladder_keeps_every_picture_and_its_bitrate_when_the_frame_rate_rises`, and `audit/cases/media/ladder_keeps_first_frame_rate.py`.
