# 1748. The reverse proxy refused every body

**Found by** the outside check of 0.5.0, access 7. Behind `deploy/nginx/proxy.conf`, the API, the standby and trackers all got 413.

**Cause.** The file was written for `origin`, which takes no bodies.

**Fix.** `/api/` has a location of its own. nginx does not buffer those bodies, so a stranger cannot fill its disk.

**Test.** `shipped_proxy_refuses_the_api_and_the_standby.py`.
