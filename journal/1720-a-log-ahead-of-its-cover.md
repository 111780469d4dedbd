# 1720. Retention deleted input in place of log that was not yet covered

Found by `a_log_cut_by_retention_still_exports_playable_video`, which failed 6 runs of 60. The log kept more than its share of `--retain`, and the saved input less.

**Cause.** After a burst, one write of the log fills many segments, and only the next write's cover takes them in. Until then they cannot be trimmed.

**Fix.** The count against `--retain` waits while over two segments of log are uncovered. A first version left that last write out of the sum, and failed 13 of 60.

**Test.** That test, which now passed 60 of 60.

**Cost.** A burst can exceed `--retain` by 8 MB more, for a moment.
