# 2757. Places through half-time

**Found by** the fourth outside check. If a tracker was restarted in a break, the queue took the places of those who had seen the first half.

**Cause.** Only a grant renews a place's date, and a tracker kept through a break only the places that it had given itself.

**Fix.** In a break it also keeps room for another tracker's place whose holder calls. Then, and for 25 s after, a place has lapsed only if a much later one has been shown.

**Tests.** `a_tracker_that_is_lost_in_a_break_gives_no_place_to_the_queue`, and `core/queue_takes_the_places_at_half_time.py`.
