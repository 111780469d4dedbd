# 1786. A takeover repeated part of a file

**Found by** the outside check of 0.5.0, ingest 5 and recording 8. 116 pictures were played twice under a ladder, and 540 from an empty disk.

**The cause.** Only keyframes showed a lag, and only up to 30 s.

**The fix.** Heartbeats give the position. Release 0.5 drops one with a new field, so only one in ten has it. A passive origin that is over 8 s behind moves on. An active one never does, since the other's schedule may be a rehearsal's.

**The tests** are `hostile/failover_sources.rs`, `takeover_repeats_a_file_under_a_ladder.py` and `origin_on_an_empty_disk_plays_the_file_again.py`.
