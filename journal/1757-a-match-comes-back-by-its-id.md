# 1757. A copy of `streams.json` no longer restored later matches

**Found by** the third outside check. Entry 1740 had brought it in. Sold tickets were lost.

**The cause.** Keys follow from the id, which is now drawn, and nothing could add a given id.

**The fix.** `PUT` takes an id that the list has never had. It is refused if it would make a paid recording free. Adding by name cannot do this, or a new match would take an old one's keys.

**The tests** are `a_match_that_a_restored_list_lacks_…` and `restored_list_lacks_later_matches_keys.py`.
