# 641. Two writers of one file, and `--events -`

**How it showed.** By reading, and then in tests. Of two exports to one name, the shorter could replace the longer, and both reported success. An export also replaced a file that `watch` was still writing, so the rest of that recording went nowhere.
`watch --events -` wrote a file named `-`.

**The cause.** `export` [compared the old file with the new](274-an-export-holds-all-that-it-replaces.md), and renamed later, with nothing to keep the old one as it was. `watch` likewise chose a free name for an earlier recording, and renamed later. Only `--output` knew of `-`.

**The fix.** `export` locks the old file from the comparison to the rename. If there was none, the rename fails if one has come. `watch` locks what it writes, and creates the free name before it renames to it.
`--events -` is standard output, and is refused beside `--output -`.

**What it cost.** One of two exports that finish together fails, and says to try again. A disk that has no locks is no safer than before, nor is a file that some other program writes.

**Tests.** `an_export_does_not_replace_one_that_finished_since_it_compared`, `an_export_does_not_replace_a_file_that_a_viewer_is_writing`, and `events_can_go_to_standard_output_but_not_into_the_video`. The race between two viewers has no test.
