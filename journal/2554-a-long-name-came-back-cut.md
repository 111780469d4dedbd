# 2554. A match with a long name came back without its recording

**Found by** the fourth outside check.

**The cause.** `stream add ID` took the name from the id, which has only its first 31 characters.

**The fix.** The name comes from the folder that bears the id's label or link.

**The tests** are `a_match_with_a_long_name_comes_back_by_its_id_under_that_name` and `long_name_is_not_restored_by_its_id.py`.
