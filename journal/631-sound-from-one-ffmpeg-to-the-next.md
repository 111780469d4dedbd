# 631. A ladder lost five frames of every track as it took up late sound

**How it showed.** After [625](625-late-sound-between-keyframes.md), 348 of 353 frames of late sound came out. A language that was already playing had a gap of 0.1 s.

**The cause.** The packager takes no sound before its first picture, and the new ffmpeg's first picture is a few frames after the place where the old one's sound ended.

**The fix.** The origin notes where each of the input's tracks had got to. Of the new ffmpeg's sound, it drops what has come out already, and puts the rest just after the first pictures.
That gave 354 frames in MPEG-TS, FLV and MP4, one being the encoder's lead-in, and the other language had no gap.

**The cost.** The input's reader waits until the old ffmpeg's output has been read, for a second at most.

**The test.** `a_ladder_takes_up_late_sound_between_keyframes_and_loses_no_picture` asked for two thirds of the sound. It now allows two frames either way.

## What is left

**Over 4 s after a keyframe,** late sound still waits for the next. A longer limit was turned down on a measurement.
On a busy machine, decoding 10 s of 1080p at 50 pictures a second took 3.0 s, and 3.5 s of processor time. Input that waits for 3 s is dropped, so the sound would be bought with the picture.
Not tried: encoding the sound in an ffmpeg of its own, which would need no picture decoded twice.

**Intra refresh with B-frames** lost two pictures at a takeover, in both runs. It was not traced.

[Both have since been fixed](821-an-ffmpeg-for-late-sound.md).
