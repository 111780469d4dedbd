# 1880. `watch --output match.mp4` went back in time

**Found by** the outside check of 0.5.0, operator 3. After a reconnection, 30 s passed for 16.

**The cause.** The file had the signed chunks, with each encoder's own timestamps.

**The fix.** A file that is MP4 by its name goes through the exporter. `--format mp4` and pipes still get the signed chunks, as the manual promises.

**A wrong guess.** Shifting the chunks in the remuxer was shorter, but altered `/stream.mp4` too, and left a second initialisation segment in the file.

**The cost.** Each change of quality begins another file.

**Tests.** `a_viewers_mp4_runs_on_through_a_reconnection_and_ends_where_the_settings_change`, `mp4_recording_hides_what_follows_a_reconnect.py`.
