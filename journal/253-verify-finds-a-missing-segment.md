# 253. `verify` finds a missing segment

**How it showed.** With the last segment of a killed run deleted or emptied, `verify` called the log intact, and `export` closed the hole without a word. Of a copy that was cut short, it said that the missing part had never been sent.

**The cause.** Only generations' numbers were checked, and each run begins again at 0.

**The fix.** A hole in the segments' numbers is a flaw, and so is an empty segment that is not the newest. A log whose end has been cut off looks exactly like the log of an origin that was killed there, so no reader can call it flawed.
Instead `verify` lists each run, and says whether it reaches the signed end of the broadcast and whether the log's beginning has gone. `export` says the same unless there is one whole run.

**What it cost.** A few more lines of output. The log's format is unchanged.

**Tests.** `verify_and_export_tell_of_a_run_that_is_missing_or_cut_short`, and `audit/cases/storage/verify_passes_missing_video.py`.
