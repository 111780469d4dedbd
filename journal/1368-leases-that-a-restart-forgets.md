# 1368. Leases that a restart forgets

**The problem.** An origin that restarted while a tracker was cut off [knew nothing of that tracker's leases](1132-one-budget-for-many-trackers.md#what-is-left), and granted their part of the budget again.

**With a standby,** seed 29 of the test of crashes and partitions came to show that, once other changes had altered its draws. The origin restarted, the lost tracker came back to the standby alone, and the two were parted. Shares came to 12,603 kbit/s of 12,000.
We first blamed [the bound on trackers' claims](1361-what-a-tracker-may-claim.md), which did leave a doubted share uncounted, but mending that changed nothing. Heartbeats told only of living trackers' places. They now tell of lost ones' too.

**With none,** each tracker is told what all leases come to, and hands that back. The part that nobody accounts for is kept from newcomers for one lease. A file would also cover a restart of every server, but the budget must not rest on a disk.
