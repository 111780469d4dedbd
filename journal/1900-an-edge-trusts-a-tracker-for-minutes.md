# 1900: An edge trusts a tracker only for minutes, and only one with a key

**Found by** the outside check of 0.5.0, access 1.

**How it showed.** A tracker with no key, started on a free match's link under a paid match's name, let 10 of 10 players with no ticket in. One whose key was withdrawn was sent every new ticket for good.

**Cause.** Every tracker was given one secret for the whole server, from which the certificate that nginx trusts followed. It never changed.

**Options.** Deriving it from the withdrawn ids would need a new file at the edge after each withdrawal, and until then nginx would trust the thief and nobody else. It would also miss a key that expires. So it was not built.

**Fix.** The authority stays at the origins. A tracker with a key is given a certificate that lasts 4 to 8 minutes, with a new key each time. nginx resumes no TLS session with a tracker, and keeps a connection for a minute at most.

**Tests.** `tracker_with_no_key_opens_a_paid_match.py`, `withdrawn_tracker_is_sent_tickets_for_good.py`, and `what_a_tracker_is_given_is_trusted_for_four_to_eight_minutes`.

**Cost.** The control connection's version rises. The origin admits the players that a tracker with no key did. With trackers, nginx must be 1.19.10 or later, and its clock must be set.

**Left.** A former tracker still knows the password that nginx shows to trackers. That opens no video, but lets it name false addresses to them.

`make paired` gave the same figures before and after.
