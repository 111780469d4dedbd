# 1712. Ended matches were never trimmed

Found by the outside check of 0.5.0, D5, and listed as known issue 1541. By reading, recording could stop while they held their video twice.

**Cause.** Only a running match trimmed, and only its own log.

**Fix.** Just before it would stop recording, a live match trims those that are not open, oldest first, by the rule of journal 1702, and says so.

**Test.** `an_ended_match_is_trimmed_only_when_a_live_one_would_otherwise_stop_recording`, and the second outside check's `ended_matches_are_not_trimmed.py`.

**Cost.** Their replays shorten. Their exports stay whole.
