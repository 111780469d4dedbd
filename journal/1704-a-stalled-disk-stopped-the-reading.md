# 1704. A stalled disk stopped the reading of input

Found by the outside check of 0.5.0, recording 2. A stall of 40 s at 8 Mbit/s lost 315 pictures, with no warning.

**Cause.** Once 256 generations awaited the log, the input was left unread, and so unsaved.

**Fix.** After a second of that, reading goes on into a backlog of 128 MB. Beyond it, the oldest live video is left out of the log, and a file waits.

**Test.** `stalled_disk_drops_input_long_before_128_mb.py`, and the test in `server/backlog.rs`.

**Cost.** Up to 128 MB more memory for each live stream during a stall.
