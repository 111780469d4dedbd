# 1826. A returning server erased the other's HLS

**Found by** the outside check of 0.5.0, hls 4 and core 3. 26 s were gone from both. A takeover after half-time cleared the window too, and an old disk gave numbers again.

**The cause.** An origin numbered on from the index on its disk, and its follower dropped whatever differed. A follower that had had no answer for 15 s dropped everything.

**The fix.** An origin with a window first takes the other's index, if that goes further. Without one, it numbers afresh unless its own is under 15 s old. A follower with a window numbers afresh only if the other origin was heard while it did not answer. [Pieces are never dropped](1821-the-hls-replay-follows-the-log.md).

**Tests.** `pieces_outlast_the_playlist_that_had_them_and_a_restart`, `an_origin_on_an_old_disk_gives_no_number_again`, `returning_server_erases_the_hls_replay.py`, `takeover_after_half_time_erases_the_hls_window.py`.
