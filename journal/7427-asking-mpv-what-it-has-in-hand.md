# 7427. Asking mpv what it has in hand

**Found by** [an earlier reading](5600-ffplay-had-no-sound-card.md#what-is-left), and listed as known issue 6002. A launched player's level was only worked out. So one that was stopped for 4 s stayed that far behind, while `watch` reported 1.2 s.

**The fix, for mpv on Unix.** Its commands now go by a socket, on which it is asked for its cache twice a second. An answer counts only if it is well above the reckoning. `watch` then reported 5.1 s, and was back at 1.0 s within 50 s.

**What is left.** VLC's console gives its position only in whole seconds, and ffplay takes no questions. Neither was tried.

**Tests.** `one_that_says_that_it_has_lost_time_hurries_and_is_known_to_be_behind`, and `connectors/paused_mpv_stays_behind.py`.
