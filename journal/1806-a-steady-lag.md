# 1806. A steady lag was slowly forgotten

Found by the outside check of 0.5.0, U15. The reported delay was 0.18 s too young after 150 s.

**Cause.** 0.15% of all time was put down to a slow clock.

**Fix.** Once a feed has been plainly late for 8 s, it is allowed only the drift that it showed while prompt, and 0.01% more.

**Test.** `a_steady_lag_is_neither_forgotten_nor_made_to_grow_by_a_slow_clock`, and `steady_lag_is_slowly_forgotten.py`.

**Cost.** By arithmetic 0.36 s an hour is still forgotten, where it was 5.4. A slow clock that falls behind within its first 35 s seems to fall further.
