# 622. Sound was lost at a change of layout

**How it showed.** Sound that went from stereo to 5.1 and back between keyframes had 1.7 s of silence each way, at every viewer and in the recording.

**The cause.** CMAF declares the layout and the rate in its initialisation segment, which is sent only with a keyframe. The packager dropped frames that did not match it.

**The fix.** Such a frame travels in an `emsg` box of the scheme `urn:swarmcast:adts`, with its own ADTS header. Whatever makes MPEG-TS puts it back in its place: `watch`, HLS and `export`.
A page is not told of these boxes.

A second initialisation segment between keyframes was turned down. After one, Media Source Extensions discard the picture up to the next keyframe, and an MP4 export would begin a file with no keyframe.

**The cost.** About 60 bytes for each such frame. A viewer from 0.3 ignores the boxes.

**What is left.** Browsers and MP4 output still lack that sound, and the dashboard says so. An MP4 file has one layout. Chromium was given 5.1 frames under a stereo declaration, and the reverse, both raw and with their ADTS headers.
All four ended in a decoding error. What is left to try is a source buffer for the sound alone, which could take a new declaration at any frame.

**The tests.** `sound_that_changes_its_layout_or_rate_between_keyframes_is_whole_in_mpeg_ts`, and `audit/cases/media/sound_drops_at_change_of_layout.py`.

[Browsers now have that sound too](629-a-source-buffer-for-the-sound.md).
