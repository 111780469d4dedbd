# 524. Saved places took watchers' leases after a restart

**How it showed.** A modified viewer could keep [places](401-a-place-is-kept.md) that had lapsed long ago, show them as a new run began, and take the leases of those who were watching.

**The cause.** A new run could not tell how old a place was.

**The fix.** A place has a date, and lapses within 53 s of it. One that is that recent by the new run's clock is honoured at once.
An older one cannot simply be refused, since after a long outage, or by a wrong clock, all are old. So it waits for the first 4 s of the run, in which the others are shown.
It is refused if some place has been shown that was issued after it had lapsed.

**The cost.** Five bytes in a place. After an outage of over half a minute, or if the two origins' clocks differ by that much, viewers on HTTP may resume up to 4 s later.

**Its limits.** A place that was given back or revoked in the last 53 s before a restart still counts. So do older ones if no viewer shows a later one, or if the new clock is behind by as much as their age.

**Tests.** `a_place_that_lapsed_long_ago_takes_no_viewers_lease_after_a_restart`, and the one after it, in `edge/tests/places.rs`.
