# 841. An office filled its third of the edge at the best rendition

This bug is fixed in part.

**How it showed.** Once [a network had only a third of the edge](528-one-network-and-the-edge.md), an office that was half of a small audience was served badly, with a ladder and an idle cap.
The `budget` family was changed to spread such an audience over several offices, which hid that.

**The cause.** Renditions above the lowest are granted only from the first 65% of the budget, so that the rest can let most viewers in. Nothing like that held for a network's third.
Three or four viewers filled it at the best rendition, and since the edge as a whole was nearly idle, they were never told to step down.

**The fix.** The same rule now holds within a network's third. A viewer that is alone in its network is as before, even while it has two leases to change rendition.

| Seed of the family | 42 | 50 | 62 | 63 | 67 | 72 |
|---|---|---|---|---|---|---|
| Served before | Over 99% | 89.7% | 97.2% | 95.7% | 85.7% | 98.5% |
| After | 99.9% | 99.9% | 100% | 98.8% | 97.1% | 100% |
| Later, with other fixes | 100% | 99.8% | 99.9% | 99.05% | 97.8% | 100% |

Lending a network more than its third would have met the old test too, but the documents promise the third with no exception.

**The cost.** Viewers with no UDP who share a network get a lower rendition sooner.

**What is left.** On seeds 63 and 67 the office arrives within 20 s, and its last viewers wait for 16 and 30 s. The first few take the best rendition, and what they drew counts against the network for 10 s after they have stepped down.
The origin's own port has little room just then, since a growing swarm comes before leases. Keeping back more of the third for arrivals made no clear difference: 97.9% and 98.5%.

**The tests** are `an_office_keeps_the_last_of_its_third_for_the_lowest_rendition` and `so_does_one_office_that_is_half_of_the_audience`. The second runs the old workload, as the family `office`, with its old limits: 99%, which one run of six may miss. With this fix alone two missed. In the last row one does, and another only just passes, so the test has no margin. [A later fix made it miss more often](961-what-the-wait-for-input-costs.md#an-office-waits-longer), and it is now marked as expected to fail.
`swarm/scenarios/an_office_that_comes_at_once_waits.toml` shows such a miss, and is listed as a known issue.

`small_leases_that_are_raised_do_not_take_the_room_that_is_kept_for_renewals` again fills over half of an edge, now from four prefixes.
