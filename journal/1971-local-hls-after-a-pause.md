# 1971. The viewer's own HLS started players on old video

**Found by** the outside check of 0.5.0, operator 5. After a pause of 40 s, players began 45 s back.

**The cause.** Segments were listed by their count, never by their age.

**The fix.** Once the newest generation's deadline has passed in silence, all that is held leaves the playlist. Requests then wait for three fresh segments. The first is of full length: with the usual tenth of a second after a break, neither ffmpeg nor `EXT-X-START` could begin there.

**What stays.** A player that has waited 30 s with no video is given the last segment, since players that are already watching give up on an empty playlist.

We first did this even while players were waiting through the silence. ffplay and mpv then froze for 4 s after an encoder's return, against a limit of 3. So nothing expires while a player has followed all along, and one that joins beside it in the first seconds can still begin on old video.

**The tests** are `what_has_expired_is_not_listed_…` and `local_hls_hands_over_old_video_after_a_pause.py`.
