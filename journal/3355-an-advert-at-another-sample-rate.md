# 3355. An advertisement at another sample rate broke an export up

**Found by** the seventh outside check. One such advertisement in an HLS input made five MP4s. At each change, a group of pictures stayed in the old file, and its sound got a file of its own.

**The cause.** In MPEG-TS a segment's keyframe comes before its first sound, so the change seemed to fall between keyframes.

**The fix.** `export` looks at each segment's first sound before it reads the segment, and begins afresh if that has changed. There are now three files, since one MP4 holds one setting.
Sound that has a playlist of its own is read as before.

**Tests.** `other_sound_has_its_own_initialisation_section_from_its_segments_first_picture`, `advert_at_another_sample_rate_splits_an_export.py`.
