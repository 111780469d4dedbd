# 251. An export replaces nothing until it is whole

**How it showed.** An export with a wrong `--rendition` failed, and left the earlier export with 0 bytes. `--output DIR/key` replaced the key, and succeeded.

**The cause.** `export` created its output before it had read anything, and never looked at what was there.

**The fix.** It writes beside the file, syncs, and renames. It replaces only a file that is empty or begins as video does, which protects a key wherever that is kept. In the data folder it takes only names that end in `.ts` or `.mp4`.
If the log has flaws, or retention has taken its beginning, it replaces no video at all, since the earlier export may be the only copy. Pipes and devices are written as before.
Since [entry 274](274-an-export-holds-all-that-it-replaces.md) it compares the two files instead.

**What it cost.** There must be room for both files for a moment, and the folder must be writable. A script that exports a rolling log to one name must now delete that file first. An export that is killed leaves an `export-….part`.

**Tests.** `an_export_destroys_nothing_that_it_cannot_replace`, and `audit/cases/storage/failed_export_destroys_file.py`.
