# 1831. A busy origin took the window with it

**Found by** the second outside check of 0.5.0. Twelve viewers filled the cap, the origin was lost, and the standby lacked video that they had played.

**The cause.** The standby's copy had only what live viewers left of the cap.

**The fix.** While the other origin is copying new video, its rate is promised, as the edge's copy is. The case now lacks none of 40 s.

**The cost.** Live viewers have one copy of every rendition less. If that would be over a third of the cap nothing is kept, since it could leave them too little to play, and a part of a copy is of no use.

**Tests.** `the_other_origins_copy_has_room_in_a_full_cap_unless_that_is_small`, `busy_origin_takes_the_window_with_it.py`.
