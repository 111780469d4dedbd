# 3809. No HLS replay after going back to 0.5

**Found by** the tenth outside check. Under 0.5.0, the HLS of three matches that 0.6 had recorded answered with errors. Their pages played the replay, and upgrading again brought the HLS back.

**Cause, by reading.** 0.5 makes an HLS replay from `hls-index`, and cannot use this release's.

**Not fixed.** It would take writing 0.5's index too, only so that the old program runs. The changelog's steps for going back now say so. No test runs 0.5.0 on a newer folder.
