# 3007. A page that missed the end waited beside the replay

**Found by** the seventh outside check.

A page was cut off across the end. 70 s after its return it still waited for the picture, though the origin was serving the replay.

**Cause.** Once it had had video of a stream with no name, it never asked `/status`, since such an origin exits at the end. With `--rewind` it does not.

**Fix.** A page that can rewind asks too, and takes only `over` from the answer.

**Test.** `player/missed_end_is_never_learnt_from_the_replay.mjs`.

**The eighth outside check** found that a parted standby with no input also says `over`, so a page ended at half-time. A stream with no name is now over only if every origin that answers says so. The test is `player/parted_standby_tells_a_page_of_an_end.mjs`.
