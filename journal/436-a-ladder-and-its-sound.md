# 436. With a ladder, a gap in the sound froze the picture, and late sound was lost

**How it showed.** A gap of 6 s in one sound track cost 230 of 1,000 pictures. After one of 12 s the sound never came back, and a language that began 3 s late was never heard.

**The cause.** ffmpeg's muxer waited up to 10 s for the sound, so it was killed as hung. Each ffmpeg encodes only the tracks that it hears in its first second.

**The fix.** The muxer waits 0.5 s. When a track begins after a silence, and more tracks have been heard than come out, another ffmpeg takes over at the next keyframe.
A track that was there all along and cannot be decoded causes no such restart. In FLV, the sound's header is passed on only with its next frame, so that ffmpeg never waits for sound that is only announced.
Fragmented MP4 has the same need: with sound that began at 14 s, 166 of 600 pictures came through. A track that has been silent for a second is now left out of the header that a new ffmpeg is given, and none is lost on the way.

ffmpeg reads a file by itself, and in MPEG-TS it left out a language that began 14 s in. Where it says that it has not heard a track, the origin now plays the file to it in real time, as an encoder would.

**The cost.** Late sound is lost up to the next keyframe. At that restart no picture was lost, and the other tracks lost four frames, or 85 ms.

**The tests.** `a_ladder_does_not_hold_the_picture_back_for_sound_that_has_stopped`, `a_ladder_takes_up_sound_that_begins_late`, and the last two in `crates/cli/tests/processes/transcoding.rs`.
In `audit/cases/media/` they are `ladder_loses_sound_for_good.py` and `ladder_drops_a_files_late_language.py`.
