# 529. Two faults in the keeping of places

Both came with earlier fixes, and were found by reading those.

**A standby's slow clock emptied the edge.** An origin that cannot hear its partner [counts as its own](523-two-origins-and-one-budget.md) the places from before the parting, and it told those by their dates.
If its clock was behind the other's, it counted none. After a takeover from a full edge, it then gave no place that fell free to anyone, for as long as the other was down.
Now any place of the other's counts if it is shown in the time that a lease can last. The cost is that one who was let in by the other in that time, and moves, is counted by both.

**A place that was being kept was given away as well.** With no edge, [the first lease](525-urgent-leases.md) comes before a swarm's growth. While its holder was cut off there was no lease, so the next in the queue counted as the first.
When the holder came back, two had the room of one. Now a lease is the first only if no place is being kept.

**Tests.** `a_standby_that_takes_over_a_full_edge_fills_the_places_that_fall_free_whatever_the_clocks_say` and `a_place_that_is_kept_is_not_given_away_as_the_first_lease`, in `edge/tests/places.rs`.

## Why a lone survivor cannot use all of its edge

Suppose that an origin hears nothing of its partner, and no viewer tells it of one. Either the partner is dead, or it is granting leases on the same edge to viewers who can reach only it.
All that the origin receives is the same in both cases, however long it waits. So if it ever grants the whole budget in the first, it overspends in the second.
Only the edge sees both, and an ordinary cache reports to nobody. The budget is a promise and queueing is allowed, so the survivor holds back. The broadcaster, who can know, can raise the budget on air.
