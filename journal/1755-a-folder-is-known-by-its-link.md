# 1755. A restored recording was not its match's

**Found by** the third outside check. Entry 1740 had brought it in. The replay was empty, and a deletion deleted nothing.

**The cause.** A folder was known only by an empty label, which the manual's list of what to copy lacks, and only while the record had `owns_name`, which release 0.5 drops.

**The fix.** The label or the link is enough, whatever the record says.

**The tests** are `a_folder_that_was_copied_without_its_label_…` and `restored_copy_is_not_the_matchs.py`.
