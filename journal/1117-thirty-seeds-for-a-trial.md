# 1117. Thirty seeds for a trial that crowds out

`a_trial_that_crowds_out_the_rendition_that_is_playing_is_soon_given_up` allows a mean of 0.034 over ten seeds, and gave 0.038. We ran it with `NUDGE` from 0 to 7:

| | The eight means, in thousandths | All 80 runs |
|---|---|---|
| Before protocol 2 | 28, 32, 26, 26, 27, 30, 27, 24 | 0.0275 |
| After | 38, 29, 29, 27, 28, 27, 30, 31 | 0.0298 |

One draw of sixteen fails, and single runs range from under 0.02 to 0.063. The rise is about twice its standard error, so a small real one is not ruled out. We did not trace it.

The test now takes the mean of thirty seeds, the first ten included, with the same limit. That is 0.032. With `congestion.downlink.saturated_below=0`, so that no line ever seems full, it is 0.151.
