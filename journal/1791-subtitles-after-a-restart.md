# 1791. Subtitles began again after a restart

Found by the outside check of 0.5.0, ingest 14. Every later cue was 14 s late.

**Cause.** With live video, their start was kept only in memory.

**Fix.** It is in the schedule. Nothing tells a restart from a second broadcast with the same file, so they go on after up to five minutes off air, and the origin says so.

**Test.** `subtitles_for_live_video_go_on_after_a_restart_and_begin_again_an_hour_later`, and `subtitles_start_again_after_a_restart.py`.

**Cost.** A rehearsal that is cut short within five minutes of the broadcast needs `schedule` deleted.
