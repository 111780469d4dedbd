# 3786. The last picture of an HLS input was dropped if it filled its packet

**Found by** the ninth outside check. It also failed `outages_of_any_hls_input_are_made_up_or_told.py` now and then, since the footage differs between runs.

**The cause.** A picture in MPEG-TS shows its end only by the stuffing in its last packet. Without any, the export took it for one that a broken pipe had cut short.

**The fix.** A saved entry says whether it ends its segment. If the last one does, `export` puts an empty picture after it, which shows where it ends. An export of the log is as it was.

**Test.** `last_picture_of_hls_input_is_dropped.py`.
