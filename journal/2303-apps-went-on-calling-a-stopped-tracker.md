# 2303. Apps went on calling a stopped tracker

**Found by** the outside check of 0.5.0, operator 11. When a tracker was stopped, 4 and 5 of 30 apps on HTTP stood still for 5 to 8 s.

**Cause.** Only browsers told the viewer that a socket had been refused. Apps waited out 3 s of silence, and a lease is renewed 1.5 s before its end.

**Fix.** Apps tell it too, as soon as the call fails.

**Test.** `a_closed_port_is_reported_once_without_waiting_for_another_request`, and `operator/stopping_a_tracker_freezes_apps_on_http.py`.
