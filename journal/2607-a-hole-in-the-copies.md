# 2607. `verify` passed a hole in the copies of the other origin's log

Found by the fourth outside check. With a file of `rewind` gone, `export` wrote 362 of 550 pictures without a word.

**Cause.** Since the oldest copies are deleted, every missing or short file was excused.

**Fix.** Only what comes before the first record is.

**Test.** `verify_passes_copies_with_a_hole.py`.
