# 1785. Files started apart, and went on between keyframes

**Found by** the outside check of 0.5.0, ingest 11 and 13. A change of rendition repeated 5 pictures, and ffmpeg's death garbled some.

**The cause.** Each file had its own start, and a seek ended at any picture.

**The fix.** They share a start, and a seek ends at a keyframe.

**The tests** are `renditions_from_files_start_apart.py` and `ffmpeg_crash_garbles_a_file.py`.
