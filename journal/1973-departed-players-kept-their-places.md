# 1973. Players that had left kept their places at `watch`

**Found by** the outside check of 0.5.0, operator's "seen once", and repeated by the second. The 33rd player before kickoff got 503.

**The cause.** Only a write showed that a player had gone, and there was nothing to write.

**The fix.** An idle writer looks at its socket every 2 s, if over half of the places are taken. Looking always dropped players such as `nc -N`, which close their sending half. The third outside check found that.

**The tests** are `players_that_leave_while_there_is_no_video_…` and `departed_players_fill_watchs_port.py`.
