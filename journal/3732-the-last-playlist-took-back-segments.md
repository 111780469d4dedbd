# 3732. The last playlist took back segments

**Found by** the ninth outside check. With the origins parted one way across the end, players got an ended playlist that lacked the last two segments of the one before.

**The cause.** The origin that had given way could not copy the other's index. At the end it stopped sending nginx on, and served its own index as ended. It heeded [the tag of nginx's copy](2650-numbers-given-again.md) only while it was following.

**The fix.** One of a pair also answers 404 if its playlist has ended without the segment that the tag names, so nginx asks the other. It does so for 12 s, in which every player asks. With no limit, players would never get an end if the other had died.

**The cost.** If the other has died, that end comes 12 s later. A player can still get the short playlist if it asks only after that time, or has no nginx of ours.

**Tests.** `an_origin_that_missed_the_last_segments_leaves_the_end_to_the_other_for_a_while`, `core/last_playlist_takes_back_segments.py`.
