# 501. In a long busy scene, parents stayed overbooked

**How it showed.** In 30 s at 1.45 times the declared rate, delay grew steadily even after [the newest had gone](500-the-newest-go-first.md), with a sixth of the swarm's upload idle. Earlier viewers played under 99% on three simulated seeds of six.

**The cause.** Lanes kept [their steady price](217-a-steady-price.md) unless the scene was over 1.43 times it. So a parent that was fully booked, such as the origin, had up to 43% more to send than it could.
Its children saw no reason to move to a parent with room.

**The fix.** Once a scene has been over 1.15 times the price for 6 s, lanes are priced at no less than 80% of the recent rate, until that falls back. Leases and the reserve still go by the steady price.

**The wrong guesses.** Following every scene at once made parents take lanes back in scenes that would have passed, and then many were shed. At 95%, the step in price did the same. Raising only the origin's own price gained nothing.

**The cost.** Uplinks have fewer lanes in such a scene, so more newcomers wait then.

**Test.** `a_price_follows_only_a_long_busy_scene_and_only_while_it_lasts`.
