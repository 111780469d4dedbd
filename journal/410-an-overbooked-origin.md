# 410. The origin booked more than it could send

**How it showed.** In a stream with long busy scenes, a viewer whose only source was the origin played 55 to 60%, while all others played everything (4 simulated seeds).

**The cause.** The origin counted its lanes at [the steady price](217-a-steady-price.md). A viewer can do that, since its children fall a little behind and pull what they lack.
But the origin's pushes queued until they expired, and each round gives one packet to each child. So all the loss fell on the children with the most lanes, who have nowhere else to turn.

**The fix.** While any child can reach few peers and has hardly another source, the origin counts its own lanes at no less than 96% of the last few seconds' rate. In a busy scene it then has fewer, and its usual order takes them from seeding first.
That viewer now plays everything on all four seeds. At 90% it played 90 to 98%. We stopped short of 100% so that the ripple of a constant rate does not move bookings.

**The wrong guess.** We first did this always. In a swarm that is short of upload, losing lanes at each busy scene cost more than late pushes did:
the homes of `viewer/dead_edge_counts_as_source.toml` played 0.993 over 12 seeds, for 0.999. We then did it for any child with hardly another source, which includes those who are stepping down.
That gained nothing there: of 12 swarms with a ladder, three played under 99% where one had, with the same mean.

**The cost.** While it has such a child, the rest of the swarm has fewer of the origin's lanes in a busy scene. Any child can claim to be one. We did not measure a relay, which starved in the same way.

**Test.** `the_origin_books_no_more_than_it_can_send_in_a_busy_scene`, in `simulated`.
