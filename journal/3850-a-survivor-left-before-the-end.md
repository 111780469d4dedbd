# 3850. A survivor left before it had ended the playlist

**Found by** a review of [entry 3732](3732-the-last-playlist-took-back-segments.md). With no `--rewind`, the origin died as the input stopped, and the standby lacked its last segments. None of three players behind nginx got an `EXT-X-ENDLIST`.

**The cause.** The standby answers 404 for 12 s then, so that nginx asks the other origin. It stays after the end only for players that it has given a playlist, so it exited first.

**The fix.** It also waits for those that it has sent on. The 12 s were counted once in a process's life, and are now counted for each end. That second fault was seen only in the code.

**The cost.** Such an origin exits up to 12 s and three target durations after the first of those requests. Its playlist still lacks the segments that only the dead origin had.

**The tests** are `hls/survivor_leaves_before_it_ends_the_playlist.py` and `an_origin_that_missed_the_last_segments_leaves_the_end_to_the_other_for_a_while`.
