# 7603. A takeover made a tracker revoke places

**Found by** the outside check of 0.7.0, edge 4.

**Cause.** A standby learns nginx's limit only from nginx. So a tracker saw the limit vanish and return, took that for a fall, and made room while places were counted twice.

**Fix.** A tracker keeps the limit that it knew while the budget is the same. Places are revoked for a limit only if some were priced by a higher one, or were given while none was known. A tracker with no admission revokes nothing.
An origin forgets the limit while the other broadcasts. After a raise, it would otherwise take over with the old one.

**Not built:** passing the limit in heartbeats. It would not help after a lone origin's restart, which has the same gap.

**Tests.** `a_limit_that_a_new_origin_has_yet_to_hear_takes_no_place_when_it_is_told_again`, and `edge/takeover_revokes_places_at_a_tracker.py`.

**Cost.** If nginx is replaced by a cache with no limit, under the same budget, a tracker keeps to the old limit until it restarts.
