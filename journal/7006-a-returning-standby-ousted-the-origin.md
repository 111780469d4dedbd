# 7006. A returning standby ousted a healthy origin

**Found by** the outside check of 0.7.0, operator 7. A standby with a ladder came back after 33 s, and took over, saying that the other had fallen behind the feed.

**Cause.** It took the 30 s that `swarmcast send` gave it again for frames that the other owed.

**Fix.** The frame rate, which bounds what the other owes, is now counted by the feed's own clock.

**What failed.** Beginning the comparison again whenever the feed gained on its dates did not cure it on real processes.

**Tests.** `a_backlog_at_the_start_is_not_owed_by_the_other` and `returning_standby_ousts_a_healthy_origin.py`.
