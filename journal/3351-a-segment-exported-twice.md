# 3351. A segment of HLS was exported twice

**Found by** the seventh outside check. An origin was restarted while its playlist stood still, and the export had pictures 0-299 and then 250-599.

**The cause.** Each run begins with the playlist's newest segment, which the last may have logged already. `export` read each run alone, and removed copies only between two folders.

**The fix.** A run that begins with one of the last run's last objects, by name and digest, is read as the same stream, and that object counts once.
Merely dropping the copy would not do: with partial segments it may hold the keyframe that those after it need. An advertisement that comes again within a run is still kept each time.

**Tests.** `a_segment_that_is_fetched_again_after_a_restart_counts_once`, `export_of_hls_repeats_a_segment_after_a_restart.py`.
