# 7107. Short replays

**Found by** the outside check of 0.7.0: `recording` 2 and 11, and `serve` 2 and 7.

| It showed as | Cause | Fix |
|---|---|---|
| A restart on a later day left 3.9 s of 20 | The index skipped segments by their files' dates | It goes by the signed date of each one's first keyframe. |
| A server that had been cut off gave 9 s of 85 as finished | Whole was never lowered for a match that is over | The copy's latest finding counts, and so does the bill. |
| With UDP blocked, the standby gave 9.6 s of 24 as finished | The copy could not tell it | Until the copy has compared the logs, one that ends over 3 s before the other server's last time on air is behind. |
| A returning server told televisions `off-air` | Its log was empty | It answers 404 while it is behind, so the edge asks the other. |

A server that is known to lack some, and has nobody to leave it to, gives a playlist that starts at 0 and has no end. Its leases say `is_incomplete`. Of two full disks that each lack some, the one with more answers.

**What failed.** With the 404 alone, televisions were still refused. The returning server held each request for seconds before the other was asked, and the copies of four matches took all of the other's cap. It now answers at once, and they share half.

A signed end at first excused a log from the bill's test, because a match that is ended late was billed as on air then. But a parted standby signs an end of its own. So a bare end no longer counts as being on air.

**Tests.** `the_dates_of_files_do_not_matter`, `a_log_that_stops_before_the_other_servers_video_does_is_not_whole`, `of_two_full_disks_that_each_lack_some_the_one_with_more_answers`, and the scripts.

**It costs** the end of a whole replay's playlist, if the dead server's clock was over 3 s ahead and the two have not compared that match since this one started.
