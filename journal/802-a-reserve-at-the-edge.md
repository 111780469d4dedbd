# 802. A few addresses used up nginx's limits

**How it showed.** Beside four addresses that flooded the edge, an honest one was served 12% of its requests.

**The cause.** Each address had a right to a third of the requests, and all such rights were equal. So three took everything.

**The fix.** An address's first six requests a second, or half of its third if that is less, now come before all others: the top of nginx's burst is kept for them. The honest address was then served all of its requests.
Large offices keep their thirds, and borrow as before.

Our first version took that reserve out of the thirds' burst. By arithmetic, two large offices beside a cheat would then have had no room to spare, so the reserve is extra, and the steady rate pays for it.

**What it cost.** nginx allows 2.3% fewer requests a second. It asks its own lender about each request beyond an address's first few, where it used to ask only beyond the third.

**What is left.** Flooders can still crowd out whatever an address asks beyond its first few, and so a large office. With about one address for every 9 Mbit/s of the budget, they can crowd out everyone. They then ask just what so many viewers of a fast stream would.

**Tests.** `a_few_addresses_that_flood_an_edge_leave_room_for_one_that_asks_little`, and `audit/cases/security/few_addresses_use_up_the_edges_limits.py`. `flooders_crowd_out_an_office.py`, beside it, shows what is left.
