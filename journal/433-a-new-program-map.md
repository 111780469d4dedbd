# 433. A new program map was ignored

**How it showed.** When a feed changed on one SRT or UDP connection, new PIDs stopped all video, a change to AC-3 silenced it, and HEVC was signed as H.264.

**The cause.** The demuxer was built once, from the first map. With a ladder, only a new PID for the picture started another ffmpeg.

**The fix.** The demuxer follows every map of the first program. A track that stays as it was goes on without a break, a new picture waits for its keyframe, and the packager probes for sound again.
Whether to package or to carry is decided afresh at each keyframe, so a part now says itself which container it is in. Viewers already followed a change of container, as between two encoders.
A ladder's ffmpeg is replaced when the picture or any sound changes its PID or its type.

The probe now believes the map. A program that lists no sound starts at once, where it waited for 60 pictures, and one that lists a picture waits for it, where a slide show was taken for a wrong codec.

**The cost.** A new map that lists a silent track holds the picture for up to 2 s. ffmpeg as a player cannot follow a change of codec on one PID, in our output or in the input itself,
so the script now measures those two cases from the first map that lists the new codec.

**The tests.** `a_new_program_map_is_followed_with_nothing_lost`, `a_stream_is_carried_untouched_while_its_codecs_cannot_be_packaged` and `a_program_that_lists_no_sound_does_not_wait_for_any` in `crates/media/src/tests/muxers.rs`.
In `audit/cases/media/` they are `new_program_map_is_ignored.py` and `silent_input_waits_sixty_pictures.py`.
