# 3202. `check` blamed a standby that had just started

**Found by** an outside check, as a lead. Right after `stream add`, `check` said that the standby's TCP port "answers 404", and leads to another program. With a standby that had just started, that showed 3 times of 3.

**The cause.** A standby saves a match before it has caught up, and serves up to a second later. `check` asked for the status once, then tried UDP for up to 3 s, and held the later answer against the earlier.

**The fix.** If UDP answers and there was no status, it asks again. It was then blamed in 0 of 3.

Reading showed a second way to a 404. A standby updated its pages before it confirmed a change, but not if its own call had brought that change a moment earlier. Now it does. We did not reproduce that one.

**The test** is `serve/check_fails_a_standby_that_has_just_started.py`.
