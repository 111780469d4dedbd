# 3641. Two restarts, or a slow one, lost segments of HLS

**Found by** following a lead of an outside check. Two kills 10 s apart lost 150 of 900 pictures, and 8 s of being down lost 200.

**The cause.** After a restart, the segment in progress is finished slowly, beside the next ones. A second restart forgot it, and every start fetched only the newest.

**The fix.** [Segments are saved whole](3640-an-hls-input-is-saved.md), and a start reads the end of the saved input to find where each track stopped. That costs reading up to 80 MiB, which viewers do not wait for.

**Tests.** `restarts_lose_listed_segments_of_hls_input.py`, `an_hls_input_goes_on_after_the_last_segment_that_an_earlier_run_saved_whole`.
