# 1913: One address could download the page without limit

**Found by** the outside check of 0.5.0, by reading.

**Cause.** The page is outside the edge's budget, and nginx had no limit on it.

**Fix.** After a burst of at least 4,000 requests, an address may fetch the page's scripts only at the rate that it has a right to for objects.

**Test.** `one_address_downloads_the_page_for_ever.py`.

**Left.** The page is still outside the budget. One limit for all would let a stranger keep every newcomer out, and would refuse the crowd at a kick-off, whose video mostly comes from peers.
Segments have no such limit, since nginx counts requests, and their names do not give their size.
