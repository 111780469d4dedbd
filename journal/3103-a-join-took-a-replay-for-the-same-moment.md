# 3103. A join took a replay for the same moment

Found by the sixth outside check. Two folders had no time in common, but a replay or a jingle came again in the second. The export lacked 11 s, and exited with 0. [Journal 2608](2608-lining-up-by-decoding.md) had caused it.

**Cause.** Any stretch that both had was believed. Lining up by sizes had the same fault, for a longer replay. And where nothing lined them up, the clocks dropped video that nothing had shown to be a copy.

**Fix.** An export leaves out the start of the second encoder's take only on evidence.

| What is known | What it does |
|---|---|
| By the clocks, they have no time in common | It keeps all. |
| Sizes fit, and the clocks' own answer could be tried | It goes by the sizes. |
| Decoded, [only one lag fits](3102-a-loop-lined-a-backup-up-wrongly.md), and the clocks' is that one or is ruled out | It goes by that. |
| They look and sound alike where the clocks put them | It goes by the clocks. Only the length of a slate or a loop can be wrong. |
| None of these, or there is no ffmpeg | It keeps the first to its end and the second from 15 s earlier, and says so. |

**Tests.** `a_replay_or_a_jingle_is_not_taken_for_the_same_moment`, `a_long_replay_does_not_line_up_folders_that_have_no_time_in_common`, `where_nothing_lines_two_encoders_up_both_are_kept_for_as_long_as_they_may_overlap` and `join_takes_a_replay_for_the_same_moment.py`.

**Cost.** An unsure join repeats up to 15 s and a group of pictures, where the clocks were often right.
