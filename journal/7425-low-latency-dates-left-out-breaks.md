# 7425. Low-latency dates left out breaks

**Found by** a tester's check of d443cf2e. That playlist dated each segment by the video before it, so after a break all its dates were early by the break's length.

**The fix.** The first segment after a discontinuity is dated by the clock, as on the other playlists, and never earlier than the video would have it.

**Tests.** `low_latency_dates_leap_by_the_length_of_a_break`, and `clients/low_latency_dates_leave_out_breaks.mjs`.
