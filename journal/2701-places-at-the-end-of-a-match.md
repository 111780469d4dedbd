# 2701. A buyer who was behind was refused at the end of a full match

**Found by** the third outside check. Entry 1910 had brought it in. One of 21 buyers, 38 s behind, was told `full` for each segment after the end.

**The cause.** After the end each paid segment needs a place as for a replay. Old video has three quarters of the cap or the budget, or half beside another match, and live players may have had more.

**The fix.** For a minute after a stream stops, a player that had been let in may take its place from all that is free. It keeps that while it goes on asking. Its address is the proof, so this covers trackers' players too.
A player's place is also no dearer than the rendition that it was let in for, or asks for.

**The cost.** A match that begins then has less of the edge until those players finish.

**The tests** are `end_turns_away_buyers_who_are_behind.py`, in which none of 21 was refused in three runs, and `players_who_filled_a_live_match_keep_their_places…`.
