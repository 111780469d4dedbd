# 625. With a ladder, late sound was lost up to the next keyframe

**How it showed.** Sound that began 3.5 s before a keyframe was not heard until that keyframe. In fragmented MP4, 85 of 250 pictures were lost as well.

**The cause.** Late sound needs [another ffmpeg](436-a-ladder-and-its-sound.md), which could begin only at a keyframe.
In MP4, an ffmpeg that had not been told of a silent track was still given its samples once it began. It took them for pictures, and failed.

**The fix.** The origin keeps the input since the last keyframe. When sound is missed, the old ffmpeg is ended between two groups of B-frames.
The new one is given all that again, and a filter leaves out the pictures that have been encoded already. In MP4, the samples of a track that was left out are withheld.

In that case MPEG-TS and FLV now give 250 of 250 pictures, and 253 of about 258 frames of sound.

**The cost.** Up to 16 MB for an input with a ladder, and the pictures since the keyframe are decoded twice. The ladder's keyframes then count their seconds from the takeover.

**What is left.** The sound that is due before the first new picture is lost, as it is at any restart. Decoding over 4 s or 16 MB again could hold up the picture for everyone, so beyond that the sound still waits for a keyframe.

**The test.** `a_ladder_takes_up_late_sound_between_keyframes_and_loses_no_picture`, in all three containers.

See also [630](630-a-silent-track-in-mp4.md) and [631](631-sound-from-one-ffmpeg-to-the-next.md).
