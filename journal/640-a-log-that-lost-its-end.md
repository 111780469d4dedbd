# 640. A log that had lost its end passed `verify`

**How it showed.** With the newest segments deleted, or the last one cut short as by an interrupted copy, `verify` exited with 0. The next start then hid the loss, by cutting off the partial record and using the lost segments' numbers again.

**The cause.** Nothing recorded how far a log had come, so it [looked like that of an origin that was killed](253-verify-finds-a-missing-segment.md).

**The fix.** After each sync, and before the generations are sent, the origin writes the segment's number and length into `log.ends`, in the data folder. Each run overwrites a slot of its own, so the proof outlasts a restart.
A log that holds less is flawed. A start leaves a partial record that was confirmed, and numbers its segments above all that were noted.
With no `log.ends`, `verify` passes only a log that reaches the signed end of the broadcast.

To fail every log that stops early would have been simpler, but would also fail a sound log after each crash, and beside a running origin.

**What it cost.** One write of 36 bytes for each sync, and 36 bytes of disk for each run. The segments' format is unchanged. `verify` fails a log of 0.3 that stops before the end of its broadcast, and says that it cannot tell.
A copy that is made while the origin runs can fail, since it does lack the end.

**What is left.** The slot is not synced, which would double the wait for the disk. After a power cut it can be as old as the kernel's unwritten data, about 30 s on Linux. A later loss of only that stretch goes unnoticed.

**Tests.** `verify_fails_a_log_that_has_lost_its_newest_file`, `verify_tells_a_run_that_was_killed_from_one_that_was_cut_between_two_records` and `a_start_does_not_hide_that_confirmed_records_were_cut_off`.
The model of the disk checks that no note is made before its bytes are durable. `audit/cases/storage/verify_passes_missing_video.py` now judges all four of its logs, where it excused two.
