# 426. Two more faults of a lowered cap

Both were found by reading [the first fix](403-a-lowered-cap.md), and are shown by unit tests.

## Those who stayed were refused their renewals

**The cause.** A renewal must fit in ten-second windows that still hold what the revoked leases allowed. The edge's budget made allowance for that, and the cap did not.
The slack for renewals hid it, unless the cap fell by well over a half.

**The fix.** The same allowance is made for both. It costs nothing, since the cap is enforced as bytes leave.

**Test.** `when_the_cap_is_lowered_a_long_way_those_who_stay_miss_no_renewal`.

## Many leases on one place counted as one

**The cause.** A place keeps its seniority when its holder moves to the other server. A modified viewer could show one place of the edge with any number of requests for the origin's own port.
All those leases had its seniority, and were counted as one when the cap fell, so too few were revoked.

**The fix.** A place is on at most two leases at each server, as in a change of rendition, and both are counted.

**The cost.** A viewer that is changing rendition just as the cap falls counts twice, so one more may be queued than need be.

**Test.** `leases_that_were_all_taken_on_one_place_do_not_outlast_a_lowered_cap`.

## Why only one stays

After `storage/lowered_cap_starves_lease_holders.py` lowers the cap to 5 Mbit/s, one viewer of a stream of 1.1 Mbit/s is left. An origin that has had that cap from the start also serves one.
Four would fit in the bare cap, but a part is kept for joins, and a copy for a swarm's first viewer, even while there is no swarm.
