# 1825. Ending a quiet match broke its replay

**Found by** the outside check of 0.5.0, hls 1 and 2. HLS answered 501 for good, or the replay was empty, or it lacked its last group and never ended.

**The cause.** The empty generation that ends a broadcast was taken for video: it moved the window, and a run with nothing else replaced the tracks' description. A match that was ended while idle had no such generation at all.

**The fix.** The end is a flag with no date, set by that generation or by the list of matches. An end with no description keeps the one before. Where 0.5 has saved the blank one, the log is probed.

**Tests.** `however_a_quiet_match_is_ended_it_is_over_and_has_its_last_group`, `an_end_with_no_video_keeps_the_tracks_and_reaches_a_copy_only_with_the_last_piece`, `late_end_empties_the_replay.py`, `hls_replay_is_refused_after_a_quiet_end.py`.
