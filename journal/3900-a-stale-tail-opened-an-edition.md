# 3900. A standby that woke to a dead origin gave an old segment again

**Found by** the tenth outside check. The standby was paused for 9 to 20 s, and the origin died in the last second of that. Behind our nginx, players that had reached second 34 were then given seconds 24 to 26. [1834](1834-the-hole-at-each-takeover.md) caused it, so release 0.5.0 does not have it.

**The cause.** nginx's tag showed that players were ahead, so numbers jumped. Only then did the new run list the piece that was growing when the standby was paused. That became the first piece after the jump, which every player is given.

**The fix.** A tail that is listed after a jump counts as from before it, so only newcomers get it. To drop it would be simpler, but after a power cut it can be all that the index lacks of the log, and the window would have a hole.

**Cost.** If numbers jump in a break, those who were watching miss the last piece before the break, which they used to get as the second half began.

**Tests.** `a_tail_that_is_listed_after_a_jump_is_only_for_newcomers`, `core/woken_standby_gives_an_old_segment_again.py`.
