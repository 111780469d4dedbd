# 7561. Turning tickets on refused a seller that both origins list

**Found by** a tester's check of f94d13b5. The standby was restarted with tickets while the first origin was still free. Once that one stopped, the standby refused the seller's buyers.

**The cause.** A new standby's list gives way to the first origin's once they have met, and a free origin's lack of a list passed for an empty one.

**The fix.** An origin says whether it is free. While either is, they only pass on the additions and drops that they know of, and neither list is judged by the other.

**The tests** are `a_standby_that_has_met_only_a_free_origin_accepts_its_own_sellers` and `operator/turning_tickets_on_refuses_a_listed_seller.py`.

**The cost** is one field in the call.
