# 1839. Admitted players of a replay were refused segments

**Found by** the outside check of 0.5.0, hls 9, with two languages.

**The cause.** A segment of sound counted for all of its generations, so each player counted twice.

**The fix.** Each kind of track counts for a share, and one player's add up to one. The true size is not known until the disk has been read, which is paced too. Ten of ten players now get all 32 s.

**Test.** `admitted_replay_players_lose_segments.py`.
