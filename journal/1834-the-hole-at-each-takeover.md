# 1834. Each takeover left a hole in HLS

**Found by** the outside check of 0.5.0, in its report on the core. Apps played video that HLS lacked.

**The cause.** The piece that was growing was never listed, and the standby copied video only a piece at a time, once that was listed. So a listed piece could also [die with its origin](1662-two-faults-from-seed-18.md).

**The fix.** The standby copies each generation of a watched rendition as it is made. A run's first generation has what is held of the run before it cut and listed, from memory or else from the log, up to any keyframe that the new run sends again.

**The cost.** About seven small requests a second for each watched rendition, on one connection. The video is copied once, as before.

**What is left.** The copy is a round trip behind. In six runs HLS lacked nothing three times, and 0.32 s three times. To lack nothing, live video would have to wait for the standby.

**Tests.** `what_was_growing_is_listed_up_to_the_keyframe_that_the_next_run_begins_with`, `takeover_leaves_a_hole_in_hls.py`.
