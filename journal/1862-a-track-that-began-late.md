# 1862. A track that began late was not exported

**Found by** the outside check of 0.5.0, ingest 8 and reports 4. A picture that followed 100 s of sound was left out, as was MP3 that began 3 s late.

**The cause.** One ffmpeg read the whole connection, and it learns the tracks only at its start.

**The fix.** `FlvTrackCutter` begins another stream at the group of pictures in which the tracks change.

**Tests.** `a_track_that_begins_late_is_exported`, `export_lacks_a_picture_that_began_late.py`.
