# 7307. The match resumed the rehearsal's file

**Found by** the outside check of 0.7.0, B11. A file that was stopped in rehearsal kept its schedule, so the match began in its middle, or ended at once.

**The cause.** Nothing told a restart from another broadcast.

**The fix.** An origin that is stopped notes that in the schedule, and a start over five minutes later plays from the beginning. Time alone would not do: after a crash and a slow repair, that would show viewers the same video twice.

**What stays.** A rehearsal that was stopped under five minutes ago looks like a restart for an upgrade, and is resumed. The origin says so.

**The test** is `a_film_that_was_stopped_long_ago_begins_again_and_one_that_crashed_goes_on`.
