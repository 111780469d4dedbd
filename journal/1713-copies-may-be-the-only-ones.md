# 1713. A filling disk deleted the other origin's video

Found by the outside check of 0.5.0, D5. By reading, those copies went first, in silence, though that origin might be lost.

**Cause.** They were taken to be fetchable again. One that could not be opened also passed for being outside the window.

**Fix.** Nothing inside the window is deleted, nor what cannot be read. Copying still stops at three times the floor.

**Test.** `a_copy_that_cannot_be_read_is_not_taken_to_be_outside_the_window`. The second outside check's `filling_disk_deletes_the_only_copy_of_a_replay.py`, `deleted_copies_are_never_fetched_again.py` and `unreadable_copy_is_deleted.py` now each find the window whole.

**Cost.** Up to a window of copies stays on a full disk.
