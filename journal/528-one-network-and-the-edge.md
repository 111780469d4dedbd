# 528. One network took most of the edge

**How it showed.** One address could lease four fifths of an edge's budget and fetch nothing, and others then waited. The documents say that no network gets more than a third.

**The cause.** A network could take five sixths on purpose, since one office can be the whole audience. The origin cannot tell such an office from one liar.
It does not see the edge's traffic, and a proof of fetching would not help, since one fetch of an object proves it for any number of leases.

So when a network asks for more than its third of an idle edge, one of these must give way.

| What gives way | Who loses |
|---|---|
| **The office gets in while there is room** | Its viewers beyond a third wait beside an idle edge, until the broadcaster raises the budget |
| Nobody is worse off for a newcomer | The excess is lent and recalled. Strangers from a few networks can then take the picture from over half of an office. They themselves wait until the recalled leases have run out |
| A network gets a third (as it was) | Those who come after a large office, or after a liar |

**The fix.** Only the first keeps every promise, since viewers may be queued. On the edge, a network gets no new lease that would take it over a third, whatever the purpose. Its first is always allowed.
The origin's own port is shared as before, and takes those of an office who do not fit on the edge.

Of an edge with room for 56 viewers, one hoarder now leaves 35 places, and three leave 18. They left 11, and 1 or 2.

**The cost.** An office with no UDP needs three times the budget that it did, or room in the cap. In one run with real programs, 24 viewers in one /24 played 17% of a 60 Mbit/s edge, where they had played about half.

**What is left.** Those who are watching keep their places, by promise 4, and their leases follow the stream. So a network that has its third has more once the stream's rate rises, or the budget is lowered.

**Tests.** `one_prefix_gets_a_third_of_the_budget_whatever_it_claims`, the three about an office in `edge/tests/places.rs`, `security/few_addresses_lease_the_whole_edge.py` and `promises/one_network_takes_the_edge.py`.

`small_leases_that_are_raised_do_not_take_the_room_that_is_kept_for_renewals` required one prefix to hold over half of a budget. It now requires that on the origin's own port, and under a third on an edge.

The `budget` family of `scripts/everyday.py` put up to 20 viewers behind one address, who needed up to half of the budget at the lowest rendition. With the third, four of its six small broadcasts were served only 85 to 97%, and those who got in played everything.
It now spreads a small audience over about six offices, with the same budgets, viewers and limits, and all six hold.
