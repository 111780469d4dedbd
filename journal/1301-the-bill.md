# 1301. The bill

The origin keeps viewer-hours, bytes by source, requests and the peak in `bill.json`, which the dashboard and `swarmcast report FOLDER` show with their cost.

It does not see the edge's log, and a CDN's comes hours late. So it counts what holders of leases report when they renew, and estimates what they
have fetched since, at their last rate. One that vanishes is taken to have left half way through its lease.

The first version billed 80 requests where nginx logged 87. These were wrong:

- A viewer counted a request when its response came. It asks for objects before they exist, so some are always under way. It now counts each as it begins.
- The origin took its last reading up to a second before it exited, which is when the last reports come.
- A separate tracker's total was added as it stood. So it was billed again after an origin's restart, billed by the standby too, and taken off when the tracker was forgotten.
  Now an origin adds up only the rises that it sees, and bills them only while it is not standing by.
- A viewer exited at the end of the broadcast without a last report.
- The total kept the highest estimate that there had been, which was 2.7% too much after 13 s.
- A viewer whose address changed was billed for all that its lease allowed.

A modified viewer can under-report, or over-report up to its lease. The bill is an estimate for the broadcaster, and bounds nothing.
