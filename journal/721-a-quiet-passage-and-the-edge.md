# 721. A quiet passage was taken for a fault of the edge

**How it showed.** In the audit's `ailing` broadcast, a healthy edge was feeding only four of its five viewers for much of the time. The origin fed the fifth, with a third of what its swarm needed in a busy scene.
That viewer skipped, and so did one behind a symmetric NAT, who lives on the origin's lanes.

**The cause.** There were two.

- When a picture goes quiet, objects come more seldom, so a viewer asks for two that have not been made. It counted both answers as failures, and two failures send it to the origin.
- The origin [lends its room](525-urgent-leases.md) to those whom the edge has stopped serving. It lent the room of the edge's own copy too, which the edge takes again long before such a lease ends.

**The fix.** "Not yet" is no failure from a server that has brought video in the last 2.7 s. And the edge's copy is kept out of what is lent, unless the origin can carry everyone who is on the edge.

**The cost.** An origin that cannot carry them all carries one viewer fewer through an outage of the edge. A viewer leaves an edge that answers only 404 up to 2.7 s later.

**Tests.** `a_quiet_passage_is_not_taken_for_a_fault_of_the_edge` in `viewer/tests/edge.rs`, and `the_origin_lends_the_room_of_the_edges_copy_only_if_it_can_carry_all_who_are_there` in `edge/tests/places.rs`.
