# 7604. A tracker's short outage cost places half a minute later

**Found by** the outside check of 0.7.0, edge 5.

**Cause.** A holder moved to the spare and back. Its first lease was still running, so that looked like a renewal, and the spare was not told. The place counted twice once the origin stopped allowing for the outage, and real holders were cut.

**Fix.** A server claims any place that another has issued, whether or not it has a lease on it. It costs one message for each such return.

**Tests.** `a_holder_that_comes_back_to_its_running_lease_has_the_other_trackers_ended`, and `edge/trackers_short_outage_costs_places_30_s_later.py`.
