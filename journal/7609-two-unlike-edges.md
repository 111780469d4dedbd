# 7609. Two unlike edges overwrote each other's limits

**Found by** the outside check of 0.7.0, as a lead of its report on the edge. A newcomer played for 2 s and was put out.

**Cause.** The origin went by the latest request. So newcomers were let in by a CDN's word that it had no limit, and revoked at nginx's next request.

**Fix.** With two edges, a limit stands against a looser one from another address for a minute after it was last stated.

**Test.** `of_two_unlike_edges_the_stricter_sets_the_limit_while_it_is_heard`.

**Left.** A stricter edge that has been idle for a minute is forgotten, and its next request takes places again.
