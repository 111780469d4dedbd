# 3808. A restored match had not begun

**Found by** the tenth outside check. `streams.json` was copied before a match, and the recording after it, as the manual says. Once both were restored, the match had "not begun", and its page never played the replay.

**Cause.** Only the bill said whether a match had begun, and neither copy had that.

**Fix.** When `serve` takes up a match whose bill has not begun, it looks for signed video in its log. A second check found that a standby has that in `rewind`, so it looks there too. The starts of those runs date the bill, so `last_on_air` is too early. Its other figures stay lost.

**Tests.** `a_match_that_is_restored_with_video_but_no_bill_has_begun`, and `serve/restored_match_has_not_begun.py`.
