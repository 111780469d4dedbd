# 3152. After a takeover, Shaka could show only half of the video

**Found by** following up [a step back of Shaka's](2658-a-backup-for-players-with-no-edge.md), frame by frame. Our check of six players asks only that they go on. Release 0.5.0 has it too.

**How it showed.** If a takeover lost over a second, Shaka showed little of every other segment from then on: nothing of 5 seconds in 20.

**The cause.** A playlist dated only its first segment, and those after a discontinuity. Shaka 5.3 takes a leap in the dates out of its timeline. It dates a new segment from the one before, which is already corrected, and takes the leap out again.

**The fix.** Every segment of a live playlist's last minute has a date.

**The cost.** 50 bytes a segment before compression, and so at most 1.5 kB a playlist with segments of 2 s. Dating the whole of a long window would have doubled its size.

**Tests.** `each_new_segment_has_a_date_even_when_a_leap_has_left_the_playlist`, `shaka_shows_half_after_a_takeover.mjs`.
