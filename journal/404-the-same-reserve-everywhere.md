# 404. Trackers and edges that turned the reserve off

**How it showed.** A weak crowd joined 60 simulated homes before a long busy scene. The origin alone kept the homes whole. With a separate tracker they were harmed in 7 runs of 8, and with a small edge in 5.
Beside an edge that was down, 40 homes missed promise 3 in 3 runs of 6.

**The cause.** A separate tracker kept no [reserve for busy scenes](240-room-for-a-busy-scene.md), and any tracker's yes is final. The origin waived a part of its own reserve for any edge with room,
however small beside the audience, and took a lease on the edge as proof that it worked.

**The fix.** A separate tracker knows nothing of the stream, so it keeps the largest reserve that a declared rate can call for. Whoever it queues asks the origin in turn.
An edge lowers the reserve by the copies that it has free, divided by the audience. It counts at all only while some holder of a lease says that its fetches succeed.

We did not go by the edge's own fetches from the origin. A cache that fills but cannot be reached, or that lies, would pass that test.

**The cost.** More of those who upload little are queued. An edge counts from the first renewal or return of a lease, which is up to 5 s later than before.

**What is left.** In the first minute of a stream with no declared rate, the origin keeps [a larger reserve](402-an-undeclared-rate.md) than a separate tracker did, until [journal 763](763-what-a-separate-tracker-lacked.md).

**Tests.** `a_separate_tracker_keeps_a_reserve_for_busy_scenes`, `a_small_edge_stands_in_for_only_a_part_of_the_reserve` and `a_dead_edge_stands_in_for_none_of_it` in `simulated`,
and `an_edge_is_a_source_only_while_its_viewers_say_that_it_works`.
