# 3734. The HLS window lacks what the standby broadcast

**Found by** the ninth outside check. Release 0.5.0 has it too. It is **not fixed**.

With `--rewind`, the origin was down from 20 to 42 s, and the standby from 40 to 52 s. At 100 s a newcomer's playlist lacked the standby's whole run. The replay had it.

**The cause,** by reading. The origin goes on from its own old index, which then replaces the standby's. `backfill.rs` adds only what comes before the oldest listed piece.

**No fix was tried.** A timeline is numbered without gaps, so newcomers would need a second one, cut from the log as the replay's is.

**The test** is `core/hls_window_lacks_the_standbys_run.py`.
