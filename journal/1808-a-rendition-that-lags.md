# 1808. A lagging rendition made viewers of another skip

Found by the outside check of 0.5.0, ingest 15. A viewer with no peers played 80%, stepping up and straight back every 10 s.

**Cause.** Replies to leases named the lagging rendition as the best, though the origin counted it as stopped.

**Fix.** They go by the same 2 s.

**Test.** `a_viewer_is_not_offered_a_better_rendition_that_lags`. `lagging_rendition_makes_anothers_viewers_skip.py` now plays 100%.

**Cost.** None is known.
