# 277. `watch` keeps an earlier recording

**How it showed.** `watch --output match.ts`, run again after a crash, emptied the first half of the match at once. `--events` did the same.

**The cause.** It created both files without looking at what was there.

**The fix.** A file that is not empty is first renamed to `match.ts.1`, or the next number that is free, and `watch` says so. Pipes, devices and standard output are written as before.
To empty the file only when video comes would still lose the first half, and to refuse it would keep a viewer from coming back by itself.

**What it cost.** A viewer that is restarted in a loop no longer frees its disk. A file that is not empty and cannot be renamed is an error.

**Tests.** `watching_again_keeps_the_files_of_the_time_before`.
