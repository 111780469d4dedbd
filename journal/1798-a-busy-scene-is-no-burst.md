# 1798. A smooth feed was called bursty

Found by the outside check of 0.5.0, U20, and shown by the second. Five busy seconds in a quiet scene raised `bursty_input`.

**Cause.** Bursts were measured only in bytes.

**Fix.** They must show in the video's own time too.

**Test.** `a_busy_scene_whose_frames_come_on_time_is_no_burst`, and `smooth_feed_is_called_bursty.py`.

**Cost.** An uneven bitrate no longer gets this warning.
