# 1719. `verify` failed after a spell back on 0.5.0

Found by the third outside check. It called files missing that 0.5.0 had deleted under `--retain`. Journal 1710 had caused it.

**Cause.** The folder said once, at its making, that every deletion is noted.

**Fix.** Each run says so before its own slot. One slot with no such mark gives the folder the benefit of the doubt.

**Test.** `a_missing_first_file_is_no_flaw_once_an_older_release_has_run_on_a_new_folder`.

**Cost.** 36 bytes a run.
