# 2657. A corrected clock stopped the standby's copy

**Found by** the fourth outside check. The first server was 4 h fast until half-time. The standby then had 250 pictures of 625, and no warning.

**The cause.** It asked only for what was dated within a window of its own newest video.

**The fix.** It asks for all that it lacks. The other origin offers only its own window.

**The cost.** An origin may copy a little of a stale partner's video, until that partner's window has moved on.

**Tests.** `a_run_is_copied_even_if_this_origins_own_is_dated_hours_later`, `a_corrected_clock_stops_the_copy.py`.
