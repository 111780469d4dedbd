# 3604. A replay taken for a wrong clock

**Found by** the ninth outside check. An export of two encoders' folders took an action replay for a wrong clock, and no file had 24 s that only the standby had saved.

**Cause.** It came with [journal 3660](3660-a-join-trusted-a-wrong-clock.md). Any unmatched group, here a test card, started a search over the whole folders. A lag was believed if most of the overlap fitted, and a replay of the other folder's last seconds is most of the overlap that it implies.

**Fix.** A lag must pass two more checks. If it fails either, the clocks decide and what is unmatched gets a file of its own, which loses nothing.

- It must leave fewer frames unmatched than the clocks did.
- The first and the last 50 pictures of the overlap must fit by themselves, since what leads into a replay differs from what led into the scene. This is not asked where the fit spans over three minutes, so a slate before a match does not hide a wrong clock.

Keeping all that the lag drops in a second file was not built: every wrong clock would then give most of the match twice.

**Tests.** `a_replay_of_the_last_that_a_folder_has_is_not_taken_for_a_wrong_clock`, and `recording/join_takes_a_replay_for_a_wrong_clock.py`, which lost 600 pictures and now loses none.

**Cost.** A clock that is over 15 s wrong is no longer corrected if the overlap is short and has a still scene at either end. The export then has a second file. [Unlike encoders](3941-a-wrong-clock-and-unlike-encoders.md) can cause the same.
