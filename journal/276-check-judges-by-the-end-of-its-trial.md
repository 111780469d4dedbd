# 276. `check` judges by the end of its trial

**How it showed.** A line carried 1,150 kB in full, and then 30% of the stream. `check` said "verified video, 0.8 s behind the origin".

**The cause.** [Entry 257](257-check-waits-to-see-a-viewer-keep-up.md) compared the least delay in each of two rounds. The second round's could be its very first, so nothing after the third second counted, short of a full stop.

**The fix.** The delay that must be within 150 ms of the first round's least is now one that is seen after the second round has ended.

**What it cost.** A sound stream may take 3 s longer to check: it did in 2 of 25 pairs of trials, with a file, a ladder, and HLS segments of 2, 6 and 10 s, with no loss and with 5%. All 25 passed.
A burst that outlasts six seconds still passes, as it would any short trial.

**Tests.** `nor_does_falling_behind_from_the_fourth_second_on`, and `audit/cases/operations/check_passes_a_line_that_allows_a_burst.py`.
