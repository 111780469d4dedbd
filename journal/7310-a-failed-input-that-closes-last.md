# 7310. A failed input that closed last left the broadcast with no end

**Found by** a tester's check of d443cf2e. One of several pipes never had video, and closed after the others. The origin exited with 1 and signed no end, so viewers waited for ever.

**The cause.** The last input's failure was fatal, whatever had become of the others.

**The fix.** It is fatal only if no input has come to its end.

**Tests.** `the_broadcast_ends_if_any_input_does_whichever_closes_last`, and `failed_input_that_closes_last_leaves_no_end.py`.
