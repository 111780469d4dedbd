# 1829. The standby left with the replay

**Found by** the second outside check of 0.5.0. With `--rewind`, a standby exited at the end, so losing the first origin lost the replay.

**The cause.** Only the origin that was broadcasting went on to serve it.

**The fix.** Both do.

**Test.** `standby_leaves_with_the_replay.py`.
