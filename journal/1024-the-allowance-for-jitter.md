# 1024. The allowance for jitter makes a late feed seem younger

The check of the promises found that viewers report 0.30 s less than their true delay while the encoder lags, on three seeds of three. That is the allowance of [journal 1020](1020-dating-by-timestamps.md). Release 0.4 left out the whole lag.

We tried giving no allowance once the lag is over a second. Two tests in `hostile` then failed, because viewers did not start: `a_feed_that_stays_a_few_seconds_behind_is_played_by_newcomers_too` and `a_standby_whose_feed_lags_goes_on_from_where_the_origin_was_lost`.
So the allowance is what lets them start at those lags. We kept it: a picture matters more than 0.3 s in a figure, and viewers stop more than that short of the bound.

What is left to try is to let a newcomer start from an older keyframe when the whole feed is late, and then to drop the allowance.
