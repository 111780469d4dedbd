# 574. Two attacks that had no test

This is how the two stood when their tests were written. [Entry 802](802-a-reserve-at-the-edge.md) has the fix for nginx's limits, and [entry 803](803-fixes-that-did-more-harm.md) one for the liars that we did not keep.

## Two liars keep a swarm verifying first

A viewer that is verifying first goes on for as long as its second loudest parent says so. It then tells its own children, so two liars keep up the alert of viewers whom they do not feed. That costs 2 to 3 s of delay, and no picture.

A viewer cannot look for pollution by itself, since it sees none while it verifies first. What could be built is a lapse: all viewers drop the alert together, at the same generation, every few minutes. Two liars are too few to raise it again. A real polluter would then get a few seconds each time.

**Test.** `two_liars_cannot_keep_a_swarm_verifying_first_once_the_pollution_is_over`.

## A few addresses use up nginx's limits

Each address has a right to a third of the edge's requests, and a request for headers alone counts in full. So a few addresses that know one object's name can have nginx refuse honest viewers. In one run, an honest address was served 12% of its requests beside four of them, and all beside one.

A third is what lets a large office in. What could be built is a lower tier: an address that asks no faster than a few viewers do has a part of the burst to itself, as those within their thirds now have against borrowers. It would then take about as many addresses as the edge has viewers.

**Test.** `audit/cases/security/few_addresses_use_up_the_edges_limits.py`.
