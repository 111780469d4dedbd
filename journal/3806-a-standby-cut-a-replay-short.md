# 3806. A standby that was still copying cut a replay short

**Found by** the tenth outside check. A standby returned after a match, and the first server was paused for 7 s while it copied. A page said that the broadcast had ended, at 46 s of 70.

**Cause.** A page takes a lease with no objects for the end. A standby gives leases even while it is behind, so that two origins which each lack something do not both refuse.

**Fix.** An origin that is behind gives no empty lease for a place. It stops counting itself behind after 6 s of silence, so the page also remembers where it was told that the broadcast ended. It takes an empty lease that ends sooner for no answer.

**Cost.** If the only whole copy is lost for good, a page that had heard of it ends by saying that old video cannot be reached.

**A second check** found that a standby, which copies the newest run first, took a page past 34 s of an earlier one. An origin that has been told of more in the last minute now takes no viewer on to another run. If the other has died, a replay waits at such a place for the rest of that minute. A seek to what has yet to be copied can still land after it.

**Tests.** "an origin that has less than another told of does not end the replay" in `web/test/rewind-start.test.js`, `an_origin_whose_copy_was_interrupted_takes_no_viewer_on_to_another_run`, `player/standby_that_is_behind_cuts_a_replay_short.mjs` and `player/standby_that_is_behind_skips_a_run.mjs`.
