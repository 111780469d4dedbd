# 3605. A backup with no rewind

**Found by** the ninth outside check, and **not fixed.** `verify` passes a backup that has `rewind.ends` but no `rewind`.

**Cause, by reading.** `CopiedRun::all_in` returns early if the folder is missing.

**Test.** `serve/verify_passes_a_backup_with_no_rewind.py`, which is marked.
