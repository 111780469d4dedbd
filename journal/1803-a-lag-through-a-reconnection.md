# 1803. A reconnection at a takeover cost 8 s

Found by the third outside check. One encoder that connected again as the origin died, or after half-time, cost 6 to 10 s of video. Journal 1784 had caused it.

**Cause.** A new source forgot the lag, and a dead partner could never measure it again.

**Fix.** The last lag holds while the other origin has told of no video since the last source ended.

**Test.** `one_encoder_that_connects_again_as_the_origin_dies_is_not_taken_for_another`. `encoder_that_reconnects_at_a_takeover_loses_8_s.py` now lacks 1.4 s, as its control does, and `fault_as_the_second_half_begins_costs_nine_seconds.py` 0.7 s.

**Cost.** An unmarked encoder with more delay, which takes over within 3 s of that death, repeats the difference, as it would with one origin.
