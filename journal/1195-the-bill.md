# 1195. The bill

The origin keeps viewer-hours, bytes by source, requests and the peak in `bill.json`, which the dashboard and
`swarmcast report FOLDER` show with their cost. It does not see the edge's log, so it counts what holders of leases report,
and estimates what they have yet to.

The aim is to be within 3% of nginx's log. The process test that checks this fails, and the cause has not been traced.
