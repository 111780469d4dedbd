# 278. A new cap allows for the busiest passage

**How it showed.** With no declared rate, a cap that was too low for the match was accepted at half time.

**The cause.** [Entry 261](261-a-cap-is-judged-by-the-whole-stream.md) looked back only 30 s, and the mean of what has been published fades within a few minutes.

**The fix.** With no declared rate, the cap is compared with the busiest 30 s of input since the start. A stream that has been quiet from its start cannot be told from a slow one, and `over_cap` comes when that ends.

**What it cost.** After the encoder's rate has been lowered, or after a burst of old input, a lower cap needs `bitrate` in the same edit.

**Tests.** `a_busy_passage_counts_through_a_long_quiet_one_unless_a_rate_is_declared`, and `audit/cases/storage/low_cap_accepted_at_half_time.py`.
