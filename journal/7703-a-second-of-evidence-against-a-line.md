# 7703. A newcomer's line was judged by its first packets

**Found by** our own simulation, as known issue 1324: a browser with 55 Mbit/s called its line too slow after half a second, and stayed out for 10 s.

**The cause.** A newcomer may fall only 0.1 s behind, so two bad samples opened its circuit breaker.

**The fix** is the one that [3210](3210-a-line-judged-by-its-first-packets.md) undid: no line is given up until it has been sampled for over a second. It was undone for a fall that four seeds could not tell from chance. Over twelve seeds of the same scenario, `thin_lines_start_and_then_skip.toml`, there is none: thin lines played 0.633 on time with it, and 0.622 without. Both builds differed in other fixes too.

**What it costs.** A line that really is too slow is told so up to a second later.

**The test** is `a_newcomers_line_is_not_judged_by_its_first_second`. We did not find that browser again.
