# 822. An MP4 export lacked the sound at a change of layout

**How it showed.** A recording's sound changed between stereo and 5.1 four times, always between keyframes. ffprobe found 331 of its 476 frames in the exported files.

**The cause.** Such frames [travel in `emsg` boxes](622-a-change-of-layout.md), which no player reads. [An MP4 file declares its layout first](629-a-source-buffer-for-the-sound.md), and one with a picture must begin at a keyframe.

**The fix.** A file of sound alone needs no keyframe. `export` puts those frames in one, with their timestamps, between the file that could not hold them and the next. ffprobe then found 474.
The other two came before the first picture.

**The cost.** More files: seven in that case, where there were three. An MP4 export to a pipe now fails with "the encoder's settings changed" even if the layout changed back before the keyframe.
An export from before this change may be refused as a file to replace, since the numbers of the later files have moved.

## What cannot be done

A viewer's `--format mp4` and `/stream.mp4` are one stream, of the chunks as they were signed. It has declared its layout before the change is known.
Players that read a pipe ignore a second declaration, and a browser drops the picture after one, up to the next keyframe. Frames that did not match the declaration [gave decoding errors](622-a-change-of-layout.md).
MPEG-TS, which is the default, has all of the sound.

**The tests.** `an_mp4_export_has_sound_that_changes_its_layout_between_keyframes` compares every frame. `mp4_output_has_sound_that_changes_its_layout_between_keyframes` is still marked.
