# 3902. With no edge, a restart in a break ended HLS players

**Found by** the tenth outside check. Release 0.5.0 has it too. After a restart at half-time, those who were watching got `503 off-air` until the video came again, and hls.js gave up after 12 s.

**The cause.** An index from the disk was served only after a new piece, or once a newcomer's request for the master playlist had settled it. Without `--rewind` nothing settled it.

**The fix.** A request for a media playlist that has waited 3 s in vain settles it too. That request gets the playlist from the disk, provided that players cannot have had more: the file is no copy, and either there is no other origin or it is under 15 s old. Without `--rewind` the index stays in doubt, so numbers still jump later where they would have. Our nginx repeats its own last playlist, as before.

**Tried first:** to settle it as the request came. After a restart on a copy in the middle of a match, players then got an empty playlist, and `young_copy_gives_numbers_again.py` failed.

**Cost.** Where the playlist comes from the disk in that way, each request takes 3 s until the video comes again.

**What is left.** With `--rewind`, an index that is in doubt still costs a player one 503, and then gives it empty playlists until the video comes. Without `--rewind`, players still get 503 if the origin returns after a reboot or on a copy of its disk, or, by reading, if both of a pair restart. No playlist is then known to be safe, and an empty one with fresh numbers could be taken back if the other origin turned out to broadcast. That was not tried.

The check also saw two things that have no script, and were not looked into. After such a restart and `stream end`, a live playlist lacked the last second before the break. Without `--rewind`, a restart at about the time of `stream end` left players on 503.

**Tests.** `an_index_from_the_disk_is_repeated_unless_players_may_have_had_more`, `hls/restart_in_a_break_refuses_playlists.py`, `player/restart_in_a_break_ends_hls_players.mjs`. What is left shows in `hls/restart_on_a_copy_in_a_break_refuses_playlists.py`.

A second check found that a pair with no edge and no `--rewind` also refuses playlists if only its first origin restarts, from 15 s after the last segment. By reading, `Index::may_be_repeated` is then false, and nothing else makes the index current. That is open, and `hls/restart_of_a_pairs_first_in_a_break_refuses_playlists.py` is marked.
