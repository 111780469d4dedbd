# 3783. A failed first fetch after a restart split an HLS input

**Found by** the ninth outside check. The sound was out for 8 s, the origin was killed, and its first fetch afterwards was refused. The export lacked 8 s of sound, and did not say so. With low latency it lacked 26 pictures.

**The cause.** The session's first label was that of the missing newest entry, which is far ahead, so `SavedObjects::resume` began a new take. That drops sound before its first keyframe, and cannot finish the earlier take's segment or clear its missing entries.

**The fix.** A run notes its backlog first whether or not its first fetch succeeds, so its first label follows the last run's. It costs nothing.

**Tests.** `failed_first_fetch_splits_hls_input.py`, `a_run_takes_up_the_last_ones_backlog_and_begins_with_it_though_its_first_fetch_fails`.
