# 2300. A relay left at half-time

**Found by** the outside check of 0.5.0, serve 10. After 60 s with no encoder, 12 and 18 of 30 viewers waited over 5 s for the second half, if their relay had the server's link.

**Cause.** Such a relay carried only matches that were live, and dropped each 30 s after that.

**Fix.** It also carries any running match that has a viewer, watching or queued.

**Test.** `a_relay_of_every_match_carries_one_whose_viewers_wait_for_its_encoder`, and `serve/relay_leaves_at_half_time.py`.

**Cost.** A match whose viewers are waiting takes a port, and a part of the relay's cap.
