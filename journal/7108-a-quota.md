# 7108. A quota

**Found by** a tester's check of d443cf2e. An origin exited when its data folder reached a quota, where a full disk leaves it on air.

**Cause.** Only `ENOSPC` let the reserve go, and the disk's figures show no quota, so nothing was trimmed or stopped.

**Fix.** `EDQUOT` lets the reserve go too, and the disk then counts as having no room. Every 5 s the origin tries to allocate twice its reserve, and records again once it can.

**Test.** `a_quota_that_is_reached_counts_as_a_full_disk`. The find's script passed with a quota of 130 MB and 24 Mbit/s.

**Not fixed.** A quota that cannot hold the reserve of 64 MB still stops the origin, and the forecast knows of no quota. To find one by allocating would take the whole of it for a moment.
