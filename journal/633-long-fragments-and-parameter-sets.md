# 633. A ladder lost a long fragment's sound, and a picture with no parameter sets

Both were found by trying to break the fix of [625](625-late-sound-between-keyframes.md), and were there before it.

**Long fragments.** MP4 in fragments of 4 s lost its first 4 s of sound: 381 of 564 frames came out. ffmpeg puts out a fragment's pictures before its sound,
and the packager stopped waiting for the track after 2 s of pictures. For a track that MPEG-TS lists, it now also waits until pictures have been coming for 250 ms, or there are 10 s of them.
All of the sound then came out. The cost is that a burst with a listed track that is silent waits for the next pictures. The test is `sound_that_comes_long_after_the_first_pictures_is_whole`.

**Parameter sets.** Open GOPs that are copied from Matroska to MPEG-TS have them only at the start. No later ffmpeg could decode those, so 117 of 300 pictures came out when late sound needed one.
The origin now keeps H.264's latest sets, and gives them to an ffmpeg that begins at a keyframe with none. All 300 then came out. That costs nothing. The test is `a_second_transcoder_is_given_parameter_sets_that_came_only_once`.
