# 2664. Without a replay, HLS players could miss the end

**Found by** the outside check of 0.5.0, as a lead in its report on HLS. With keyframes 10 s apart, one ffmpeg of six missed the last second. On `stream.m3u8` all six missed 1 to 11 s.

**The cause.** The origin left 8 s after the end, however long its players' segments were.

**The fix.** It stays for three target durations after it last gave an unfinished playlist.

**The cost.** With rare keyframes, it leaves up to 30 s after the end.

**Tests.** `the_player_with_the_longest_segments_is_waited_for`, `players_miss_the_end_of_a_match.py`.
