# 290. A constant rate needs no reserve

**How it showed.** The audit's control, `no_attack`, broke. Of 24 viewers who had upload enough, 8 were still queued after 10 s, and the last got in after 25 s. They played 97.3% and 98.5% in two runs.

**The cause.** [The reserve for a rate that nobody declared](402-an-undeclared-rate.md) was kept for the whole first minute, whatever the input did. It guards against a quiet opening, which an encoder that holds its rate constant does not have.

**The fix.** The reserve is dropped while keyframe intervals differ by less than 3.5% on average, over at least three pairs of them. The first interval does not count: x264 made it 19% larger than the second.
A football match differs by over 10%.

In one run afterwards, all 24 were watching at 10 s, and they played 100%.

**What it cost.** A varying stream that begins with five intervals of nearly one size goes without the reserve until it varies. A constant one still keeps it for five intervals.

**Tests.** `a_constant_rate_that_nobody_declared_needs_no_reserve_after_five_keyframes`, and `no_attack` in the audit.
