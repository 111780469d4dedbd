# 2556. A stale copy in memory let an old disk serve at once

**Found by** the fourth outside check. An ended match went live again. Release 0.5.0 has it too.

**The cause.** The survivor's copy was named by the token and the folder's path. After either changed, the server cleared another file, and the old one vouched for the old disk until a reboot.

**The fix.** The copy is named by the pair's secret and the server's side, so every run of one server replaces or clears the same file. The old name is a link to it, since a server with an empty disk does not know the secret. A run with no partner removes the link.

**The tests** are `a_run_with_another_token_or_folder_leaves_no_stale_copy` and `stale_memory_vouches_for_an_old_disk.py`.
