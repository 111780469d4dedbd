# 3831. An export was silent on the copies of a short gap

**Found by** the tenth outside check. An origin with `--rewind` was away for 4 s. `export` did not say that its copy of the other's log had those seconds.

**Cause.** Signed dates are only good to 4 s, so a copied keyframe that near to a saved one counted as present.

**Fix.** The copies are also mentioned if one is dated that near to a gap in the saved input.

**Tests.** `copies_are_mentioned_for_a_short_gap_only_if_they_are_of_its_time` and `recording/export_is_silent_on_copies_of_a_short_break.py`.

**Cost.** They are mentioned for a gap that both origins have, too.
