# 3780. A kill amid a backlog of HLS lost segments that had been sent

**Found by** the ninth outside check. An origin was killed while it fetched what it had missed in an outage. The export lacked 100 or 150 pictures that the log had. No release had this bug.

**The cause.** [One thread](3640-an-hls-input-is-saved.md) saved a track in order, so the newest segments waited in memory for up to 30 s.

**The fix.** A second thread fetches the backlog. The first saves each new segment at once, marked as early, and the second saves it again in its turn. `export` uses an early copy only if its turn never came.
Saving it only once would have made `export` guess how long to wait for the backlog.

**The cost.** Segments that come during a backlog take twice the room in `input`. A restart at first gave up [the rest of the backlog](3784-refused-segments-are-not-tried-again.md).

**Tests.** `kill_amid_a_backlog_loses_hls_input.py`, `a_segment_that_was_saved_early_counts_once_whether_or_not_its_turn_came`.
