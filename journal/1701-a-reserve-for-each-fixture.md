# 1701. Waiting viewers filled the disk

Found by the outside check of 0.5.0, serve 1. With one viewer on each of 26 fixtures, about 180 of a live match's 1,000 pictures were kept.

**Cause.** Each open log took 64 MiB in reserve, with video or without.

**Fix.** Under `serve`, a match takes its reserve at its first video.

**Test.** `one_stream_of_many_takes_no_reserve_until_it_has_video`, and `waiting_viewers_stop_the_recording.py`.

**Cost.** A match has no reserve until it begins.
