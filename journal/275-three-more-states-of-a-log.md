# 275. Three more states of a log

**How it showed.**

- One segment whose length could not be read, as when its entry in the file system lies in a bad sector, stopped `export`, `verify` and a start.
- `export` left out the whole of an intact run that was numbered below the one before it. A start that [cannot read the last run](250-a-start-keeps-what-it-cannot-read.md) numbers its own so if its clock is behind, and the last run may be readable later. No number is issued twice, since each run's has a random part.
- A slow reader, such as `verify --list | less`, called a sound log flawed when retention overtook it.

**The cause.** Only errors from reading counted as damage. A number that was too low was taken for a repeat. A segment that had gone since the listing was taken for a hole.

**The fix.** A file with no readable length counts as one block of damage. `export` takes every signed generation that it has not had before, while `verify` still reports the order.
A segment that has gone together with the one before it was taken by retention, and both commands say so.

**What it cost.** Nothing on a sound log.

**Tests.** `a_segment_whose_length_cannot_be_read_stops_neither_an_export_nor_a_start`, `a_run_that_is_numbered_below_the_one_before_it_is_exported_and_a_repeated_one_is_not`,
and `retention_that_overtakes_a_reader_is_no_flaw_but_a_hole_is`. They make these states by hand, and not with a failing disk.
