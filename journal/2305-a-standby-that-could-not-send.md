# 2305. A standby that could not send

**Found by** the outside check of 0.5.0, core 6. A standby that could hear but not send for 4 s displaced the healthy origin, and every viewer lost about 1.5 s.

**Cause.** The origin's heartbeats echoed an ever older stamp, which counts as silence. And hearing a child made the standby think itself watched, though nothing had reached that child.

**Fix.**

- A heartbeat with an old echo is dated by its own stamp, from the last that came at once. One that is held back still looks old. This counts only while its sender hears children, so an origin that has gone deaf is still replaced.
- A standby that may have been cut off is watched once a child reports its epoch, or a tracker with leases has had its orders.

We tried the second alone. With a separate tracker the standby still won, since trackers follow the later run as soon as they hear of it.

**Test.** `so_does_one_that_is_cut_off_one_way`, and `core/standby_cut_off_one_way_ousts_the_origin.py`.

**Cost.** With journals 2304 and 2306, but before the refusal of leases, `make paired` passed all 53 verdicts (seed 628042083).
