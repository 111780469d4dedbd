# 2751. The last place on the edge

**Found by** the audit's `ailing`. The fifth viewer with no peers waited 111 s in one run, and to the end in another, in which the edge sent at most two thirds of its budget. We printed every decision on a lease.

| Cause | Fix | Test |
|---|---|---|
| A viewer's first lease included all that it had waited for: 1.8 MB against 0.7 | Near a full edge it starts at a recent keyframe | Only `ailing` |
| A repair counted against newcomers, though 8% is kept from them for repairs | It counts there first | `a_repair_takes_the_room_that_is_kept_for_repairs_and_not_the_last_place` |
| A tracker asked for room for 6 s after a refusal, and the viewer came back after up to 37 | It asks for as long as that viewer may take | `a_tracker_wants_room_for_as_long_as_one_whom_it_refused_may_take_to_ask_again` |
| A member that needed a little more than a repair could have the whole stream or nothing | It gets half of what is left | `a_member_that_needs_more_than_a_repair_gets_some_of_what_a_full_edge_has_left` |
| By reading: a holder that came back after the edge's outage was judged as a newcomer, or asked for more than had been kept | It has its place on its old terms | `a_holder_comes_back_to_the_edge_from_the_origins_port_though_no_newcomer_would_fit` |

We did not lower the reserve for a busy scene, which would also have made room, since that is what those who are watching rely on.
