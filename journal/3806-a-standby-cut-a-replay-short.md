# 3806. A standby that was still copying cut a replay short

**Found by** the tenth outside check. A standby returned after a match, and the first server was paused for 7 s while it copied. A page said that the broadcast had ended, at 46 s of 70.

**Cause.** A page takes a lease with no objects for the end. A standby gives leases even while it is behind, so that two origins which each lack something do not both refuse.

**Fix.** An origin that is behind gives no empty lease for a place. It stops counting itself behind after 6 s of silence, so the page also remembers where it was told that the broadcast ended. It takes an empty lease that ends sooner for no answer.

**Cost.** If the only whole copy is lost for good, a page that had heard of it ends by saying that old video cannot be reached.

**Not run.** By the code, a standby that has copied only the later of two runs passes over the earlier.

**Tests.** "an origin that has less than another told of does not end the replay" in `web/test/rewind-start.test.js`, and `player/standby_that_is_behind_cuts_a_replay_short.mjs`.
