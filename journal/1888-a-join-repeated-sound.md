# 1888. A join repeated a frame of sound

**Found by** the outside check of 0.5.0, recording 19, at five restarts of six.

**The cause.** Sound that comes just after a keyframe is packaged with the group before, but a take's first group has none before it. So that copy was the larger, and won.

**The fix.** A first group no longer wins by its size. Where it is the only whole copy, the exporter drops frames that have the time and the bytes of ones that it has written.

The first change alone passed the script, but one joint of six still had the repeat if the other origin died within that group.

**Tests.** `a_join_at_a_folders_first_keyframe_has_each_frame_of_sound_once`, `join_repeats_a_frame_of_sound.py`.
