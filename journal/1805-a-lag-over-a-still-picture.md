# 1805. A takeover repeated the sound over a still picture

Found by the outside check of 0.5.0, U16, and shown by the second.

**Cause.** Where every keyframe recurs, the least lag that fits was taken.

**Fix.** A takeover goes by the most that fits within `--max-feed-lag`.

**Test.** `nor_does_one_that_lags_over_a_still_picture_or_by_over_half_a_loop`. The first trial of `takeover_repeats_a_lag_taken_for_less.py` now repeats nothing. Its second, with unlike encoders 14 s apart, still repeats 5.6 s, and stays a known issue: nothing that either origin has shows that lag.

**Cost.** A takeover over a still picture or a short loop skips up to 8 s.

`make paired` ran after this was merged, and found no difference in its 53 sets.
