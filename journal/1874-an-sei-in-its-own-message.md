# 1874. An SEI in its own RTMP message gave Chromium no picture

**Found by** the outside check of 0.5.0, reports 9.

**The cause.** Each message became a sample, and Chromium fails on one that has no slice.

**The fix.** The packager puts such units at the front of the next picture, live too.

**Tests.** `a_message_with_no_slice_is_not_exported_as_a_picture`, `sei_in_its_own_message_stops_chromium.py`.
