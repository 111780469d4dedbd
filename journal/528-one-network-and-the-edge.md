# 528. One network and the edge: three things that cannot all hold

**How it shows.** One address can lease four fifths of an edge's budget and fetch nothing, and others then wait. The documents say that no network gets more than a third. This is not fixed.

**The cause.** A network may take five sixths on purpose, since one office can be the whole audience. The origin cannot tell such an office from one liar.
It does not see the edge's traffic, and a proof of fetching would not help, since one fetch of an object proves it for any number of leases.

So when a network asks for more than its third of an idle edge, one of these must give way.

| What gives way | Who loses |
|---|---|
| The office gets in while there is room | Its viewers beyond a third wait beside an idle edge, until the broadcaster raises the budget |
| Nobody is worse off for a newcomer | The excess is lent and recalled. Strangers from a few networks can then take the picture from over half of an office. They themselves wait until the recalled leases have run out |
| A network gets a third (as it is now) | Those who come after a large office, or after a liar |

Only the first keeps every promise, since viewers may be queued. It needs `NO_PATH_WEIGHT` to be `PREFIX_WEIGHT` on the edge, and an office then needs three times the budget that it draws.

**Tests.** `security/few_addresses_lease_the_whole_edge.py` and `promises/one_network_takes_the_edge.py`, which are a known issue.
