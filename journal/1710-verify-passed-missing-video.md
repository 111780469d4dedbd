# 1710. `verify` passed missing video

Found by the outside check of 0.5.0, recording 15. It passed a missing first file, and a lost half with one bit of `input.ends` flipped.

**Cause.** Any missing beginning was put down to retention, and unreadable slots were skipped.

**Fix.** Deleting the oldest leaves `oldest.trimmed`, and a new folder says that it does. Damaged slots are flaws.

**Test.** The two tests of flaws in `log/space/tests.rs`, and `verify_passes_*.py`.

**Cost.** Deleting the oldest files by hand now fails `verify`. Older folders keep the benefit of the doubt.
