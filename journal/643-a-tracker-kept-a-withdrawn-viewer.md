# 643. A separate tracker kept a viewer who had withdrawn consent

**How it showed,** on simulated time. A second after viewers had stopped allowing peers, a separate tracker still named them to a newcomer.

**The cause.** A viewer that allows no peers calls only the active origin, so nobody else heard of the change. That origin also forgot it only in the rendition that it was watching.

**The fix.** The viewer tells each separate tracker, and the passive origin, if that has ever given it a cookie. It does so every half second until it is answered, and at most ten times. A tracker forgets it in every rendition.

**What it cost.** One more announcement to each tracker. The message is not new.

**Tests.** `a_separate_tracker_stops_naming_a_viewer_who_has_withdrawn_consent`, and `a_withdrawal_is_repeated_until_it_is_heard_and_never_goes_to_a_tracker_that_was_not_used`, in `hostile`.
