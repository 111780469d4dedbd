# 1882. Half a picture stopped Chromium

**Found by** the outside check of 0.5.0, reports 1. An export and an HLS replay stopped at second 5 or 6 of 14.

**The cause.** At its input's end, the demuxer passed on an unfinished PES packet as a picture.

**The fix.** It drops a last picture that is not known to be whole, by its length or its stuffing. `export` names it. A muxer that never marks an end loses nothing.

**The cost.** One whole picture in 184 fills its last packet exactly. If that is an input's last, it is dropped too. An export as MPEG-TS keeps it.

**Tests.** `half_a_picture_at_an_encoders_end_is_neither_sent_nor_put_in_an_mp4`, `half_a_picture_stops_the_replay.py`.
