# 1883. HLS's English track played French

**Found by** the outside check of 0.5.0, reports 5 and hls 13. It followed an encoder that listed its languages in another order, or a restart with more subtitles.

**The cause.** The number in a track's name was its position among the present tracks.

**The fix.** Each language keeps the number that it first had. Those are in the heading, so they are saved, and copied to the other origin. A segment's sound is chosen by its label.

Putting the language in the name would need no state. It was not built: each segment would have thousands of names, and an edge would fetch every one anew.

**What is left.** A ninth sound or a seventeenth subtitle takes the number of the one that has been gone longest. Numbers begin again if both origins lose `hls-index`.

**Tests.** `a_language_is_found_wherever_the_encoder_lists_it`, `a_replays_master_playlist_describes_all_of_it_and_each_language_keeps_its_number`, `hls_languages_follow_the_encoders_order.py`, `subtitles_change_language_at_a_restart.py`.
