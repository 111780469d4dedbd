# 2604. A full disk trimmed matches on another disk

Found by the fourth outside check. The log of a match that had been archived and linked went from 500 pictures to 100, and nothing was freed. Journal 1712 had caused it.

**Cause.** Every entry of `streams/` with a link was taken for an ended match on this disk.

**Fix.** A symbolic link, a log on another file system, and folders that share a stream, as an operator's copy does, are left alone.

**Tests.** `an_alias_a_copy_and_a_match_on_another_disk_are_never_trimmed` and `archived_match_is_trimmed_for_nothing.py`.

**Cost.** While a copy lies beside it, the original is not trimmed either.
