# 1978. A restart of 3 s threw a replay's HLS player to the end

**Found by** the third outside check. Entry 1910 had brought it in. ffmpeg played 10 s of a replay of 50 s, though nginx had every segment.

**The cause.** nginx kept no answer about a replay's player, so that each segment is billed. With no origin it refused each at once, and ffmpeg passed over them all.

**The fix.** The answer says that it expired a minute ago, and may be used after an error for 90 s from then. So nginx still asks about each segment, and repeats a yes for 30 s while no origin answers, as for live players.

**The cost.** Segments served in that time are not billed. nginx writes a small file for each answer. An edge whose clock is ahead has that much less grace, and one that is over a minute behind repeats answers unbilled. Known issue 2520 now holds for replays too.

**What stays.** A segment that nginx lacks still fails while no origin answers.

**The test** is `restart_throws_a_replays_player_to_the_end.py`.
