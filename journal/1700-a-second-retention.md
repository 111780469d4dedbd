# 1700. A second retention deleted an only copy

Found by the outside check of 0.5.0, recording 1. `--retain 40MB` deleted a whole earlier match in silence, while only copies took 6 MB.

**Cause.** The log still ran 0.4's own retention, and counted segments that had already been trimmed.

**Fix.** It is gone. `log/space` spares the newest intact record, as that did.

**Test.** `the_log_deletes_nothing_by_itself`, and `retain_deletes_an_only_copy_with_room_to_spare.py`.

**Cost.** None is known.
