# 3604. A replay taken for a wrong clock

**Found by** the ninth outside check, and **not fixed.** An export of two encoders' folders can take an action replay for a wrong clock, and leave out what only the standby saved. Export each folder by itself to get it.

**Cause, by reading.** It came with 52e58cf5: any unmatched group starts a search over whole folders. That fix stays, since the loss that it ended needed only a wrong clock.

**Test.** `recording/join_takes_a_replay_for_a_wrong_clock.py`, which is marked.
