# 252. An exported MP4 has one timeline

**How it showed.** After 12 s, a reconnection and 6 s more, the exported MP4 said that it lasted 12 s, and ffmpeg gave 300 of its 450 frames. There was no warning.

**The cause.** The chunks were written as they were signed, so their timestamps began again in the middle of the file. A second initialisation segment, or a change of container, went into the same file too.

**The fix.** `Exporter` closes each jump as the remuxer does for MPEG-TS, by rewriting the decoding time of every track and the time of each event in place. A new initialisation segment or container begins another file,
`match-2.mp4` and so on, and so does a time that no longer fits a field of 32 bits. A pipe still gets everything, but the export then fails and says to name a file.

**What it cost.** After a jump, the file is no longer the signed bytes. The log still is, and so is what `watch --format mp4` writes.

**Tests.** `an_exported_file_runs_on_through_a_new_encoder_and_ends_where_its_settings_change`, `an_export_as_mp4_has_one_timeline_and_goes_on_in_another_file_if_it_must`,
`audit/cases/storage/export_mp4_loses_video_after_reconnect.py` and `audit/cases/media/mp4_export_folds_back_on_itself.py`.
