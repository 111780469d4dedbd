# 7204. Video that the folder had

Each of these left pictures out of an export that exited with 0.

| Found by | Cause | Fix |
|---|---|---|
| The outside check of 0.7.0, limits 3 | A lone origin's log was not read for a term whose input was saved, even with a hole | It is offered as a filler if the input has a loss, or stops over 1.5 s before it |
| The same check, recording 8 | Three inputs were joined once each, so the second was set apart before the third tied it to the first | What was set apart is offered again, until nothing more fits |
| [The export's own check](7200-an-export-checks-itself.md) | What the log could not add to the first file was taken for a ladder's copy of the input | It gets a file if its run has any of the input's pictures, and it has one that no file has |
| Comparing 420 exports before and after | A generation of MP4 that began with the byte 0x47 was hashed as MPEG-TS, so its group seemed to have other pictures | Only a group's first bytes show its container |
| A tester's check, with one unreadable sector | A segment whose start could not be read was put with the saved run before it | It is read, as one of any run |
| The same tester, with a segment deleted, damaged or forbidden | A filler's flaws and errors were dropped | They are named, unless saved input stands for that segment |

**Wrong guess.** Comparing the log's last date with the input's was to find smaller losses at a crash. It sent nearly every export of a killed or live origin through the plan, since the log's dates count from a whole second.

**Cost.** A lone folder with a loss is read as a pair's is: once to plan, with its log, and again to write. An HLS input is still not filled from the log.

**Tests.** `paired_folders.rs`, `drawn_exports.rs`, `tests/names.rs` in `media`, and the cases `export_leaves_a_hole_that_the_log_could_fill.py`, `replaced_origins_export_has_a_gap_that_it_could_fill.py`, `bad_sector_drops_a_files_run_from_the_export.py` and `export_is_silent_on_a_lost_run_of_the_log.py`.
