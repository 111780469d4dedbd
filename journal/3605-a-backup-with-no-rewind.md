# 3605. A backup with no rewind

**Found by** the ninth outside check. `verify` passed a backup that had `rewind.ends` but no `rewind`, though that held the only copy of 12 s.

**Cause.** `CopiedRun::all_in` returned early if the folder was missing.

**Fix.** It does so only if `rewind.ends` is missing too, as with the log and the saved input.

**Tests.** `copies_that_have_lost_their_end_or_all_their_files_are_found_to_be_damaged` and `serve/verify_passes_a_backup_with_no_rewind.py`.

**Cost.** Whoever deletes `rewind` on purpose must delete `rewind.ends` too, or `verify` fails.
