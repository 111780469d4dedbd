# 3209. The median delay was rounded twice

**Found by** the check of the promises, on seed 12. The dashboard's median delay was 0.08 s above the measured one.

**The cause.** A viewer rounds its delay to 50 ms. The tracker then took off the error of that viewer's clock, rounded to 50 ms too, so that an error of under 25 ms was never taken off.

**The fix.** Each bin keeps what that second rounding added. The first can still err by 25 ms either way.

Both roundings together explain at most 0.05 s. A viewer reports its mean delay, which a busy machine's stalls raise above the median. We take that for the rest, but have not shown it.

**The test** is `a_short_median_delay_is_right_to_a_tenth`.
