# 1711. A power cut made `verify` fail for good

Found by the outside check of 0.5.0, recording 16. It followed 18 of 140 cuts on ext4.

**Cause.** A file's length reached the disk before its bytes, and the zeros were taken for damage.

**Fix.** Zeros at the end, beyond what `.ends` confirms, are an unfinished write. Unreadable blocks no longer read as zeros, so they are never cut off.

**Test.** `zeros_that_a_power_cut_leaves_are_no_flaw_unless_they_replace_what_was_synced`, and `power_cut_makes_verify_fail_for_good.py`.

**Cost.** None is known.
