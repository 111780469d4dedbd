# 1865. A backup with another muxer ended the picture

**Found by** the outside check of 0.5.0, ingest 12 and reports 2. ffmpeg got none of the second encoder's 200 pictures.

**The cause.** The restamper moved timestamps but not PIDs, and players keep to the PID that they first found.

**The fix.** `PidKeeper` gives each stream the PID of the earlier one of its type and language. Where the bytes must stay as they came, an export goes on in another file.

**Tests.** `the_next_encoder_goes_on_in_the_same_tracks_and_time_whatever_its_muxer`, `change_of_muxer_ends_the_picture.py`.
