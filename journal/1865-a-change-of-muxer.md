# 1865. A backup with another muxer ended the picture

**Found by** the outside check of 0.5.0, ingest 12 and reports 2. ffmpeg got none of the second encoder's 200 pictures.

**The cause.** The restamper moved timestamps but not PIDs, and players keep to the PID that they first found.

**The fix.** `PidKeeper` gives each stream the PID of the earlier one of its type and language. Where the bytes must stay as they came, an export goes on in another file.

With H.265, viewers still lacked 100 pictures. The two muxers put different units before the slices, so their keyframes had different names, and the change skipped 8 s. A name now covers only the slices.

**Tests.** `a_picture_has_one_name_whatever_a_muxer_puts_before_it`, `the_next_encoder_goes_on_in_the_same_tracks_and_time_whatever_its_muxer`, `change_of_muxer_ends_the_picture.py`.
