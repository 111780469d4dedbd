# 1886. `export` ignored the only copy that was left

**Found by** the third outside check. A standby on a new disk played the whole replay, but `export` said that it held no recording, and `verify` failed.

**The cause.** The video was only in `rewind`, which neither read.

**The fix.** `verify` checks the copies. An export of logs takes them in, by [the storyline](1820-one-storyline.md). An export of saved input says if they have video of other times, which `--rendition 0` writes.

Filling the saved input's holes from the copies was not built. Only dates relate them, so a standby with a wrong clock would export the match twice.

**The cost.** Each export reads `rewind` once.

**Tests.** `the_copies_of_the_other_origins_log_are_exported_and_verified`, `export_ignores_the_only_copy_left.py`.
