# 3772. A backup had the only copy of a break, and was not saved

Found by the ninth outside check. The main encoder died, and was back 4 s later. A backup with 6 s more delay, or with a stalled link, delivered those 4 s only after that. No export had them.

**Cause.** After a break, only the encoder that had been displaced was saved off air.

**Fix.** When a break ends, by a return or a takeover, every encoder in reserve is saved until it has passed that moment by `--max-feed-lag`.

**Test.** `backup_that_is_behind_is_not_saved.py`.

**Cost.** About 8 s of each reserve goes to disk after a break, and may only repeat the match.
