# 1807. A late frame was reported too young

Found by the outside check of 0.5.0, U18, and shown by the second.

**Cause.** Every feed was allowed 0.3 s of jitter.

**Fix.** It is allowed 40 ms and four times its own mean lateness, up to that.

**Test.** `a_frame_that_is_held_up_among_prompt_ones_is_dated_by_when_it_was_made`. In `late_frame_is_reported_too_young.py`, frames that came 0.25 s late now read 0.07 s too young.

**Cost.** None is known. A feed that always jitters keeps the whole allowance.
