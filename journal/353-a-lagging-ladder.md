# A lagging ladder, and a loop of half a minute

Both were found by attacking [entry 344](344-knowing-a-keyframe-by-its-content.md).

**With `--ladder`,** a standby whose feed lagged still played the difference again: 50 pictures, with one encoder and feeds 2.5 s apart. The origins compared the keyframes of their first renditions, and each one's ffmpeg makes its own.
They now compare the keyframes that go *into* the ladder. What comes out is dated by when it went in, so the lag is the same.

It costs one more parsing of a ladder's input. That must be MPEG-TS, fragmented MP4, or RTMP in H.264 and AAC. With any other, and with two encoders, dates still decide.

The tests are `a_ladder_names_its_keyframes_by_the_encoders_own_pictures` among those of the program, and `audit/cases/storage/lagging_ladder_repeats_at_takeover.py`.

**A looped clip of just over 30 s** was taken for a lag of 30 s. An origin forgot its own keyframes after that long, but its partner's after twice as long. If its feed was the earlier of the two, each keyframe then
matched the partner's from the round before, and a takeover would have waited for a whole round. Both lists are now kept equally long.

It costs the lag of a loop of 30 to 60 s, which is not measured once the loop has come round. The test is in `crates/proto/src/origin/stream/feed_lag.rs`.
