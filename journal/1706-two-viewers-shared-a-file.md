# 1706. Two viewers wrote over each other

Found by the outside check of 0.5.0, operator 2. Two `watch --output match.ts` left one mixed file.

**Cause.** An empty file was not set aside, and a refused lock was ignored.

**Fix.** A file is used only if it is locked and empty. Any other is set aside, and none is truncated. `--events` is compared with `--output` by inode.

**Test.** `two_viewers_never_share_a_file_though_neither_has_written_yet`, and `two_watchers_overwrite_one_recording.py`.

**Cost.** Windows takes no lock, and so keeps this bug.
