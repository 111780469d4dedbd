# 1751. A deletion is done once

**Found by** the second outside check of 0.5.0. A recording was deleted by mistake, and put back from a copy. The server's next start deleted it again.

**Cause.** Only memory held that a deletion had been done, so every start repeated them all.

**Fix.** Each server notes it in `deleted/ID` in its own data folder. It is not in the list, which the other server shares. The API refuses to delete such a folder again.

**Test.** `a_recording_that_is_restored_is_not_deleted_again` and `restored_recording_is_deleted_at_the_next_start.py`.
