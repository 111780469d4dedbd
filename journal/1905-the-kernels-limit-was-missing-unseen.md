# 1905: The kernel's limit was missing, and nothing said so

**Found by** the outside check of 0.5.0, operator 10, and the second outside check.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A firewall's reload lifted the limit for good | The script's loop ended, and left its note | It puts the table back, or else removes the note | `firewall_reload_lifts_the_kernels_limit_unseen.py` |
| A tracker that root started had no limit, and no warning | Only origins started `KernelLimit` | Trackers do too, and `check` reports them | `root_tracker_has_no_kernel_limit_and_no_warning.py` |
| `check --strict` passed a match whose server had none | A match's status had only its own warnings | Matches share the server's flag | `check_passes_a_server_with_no_kernel_limit.py` |

**Cost.** The script now stays in the background for a tracker too.
