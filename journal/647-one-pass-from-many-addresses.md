# 647. One pass worked from any number of addresses

**How it showed,** on simulated time. One pass was named peers at 20 addresses of 20, though its ticket works from five. It would have been given leases at each. A buyer could also fetch a new pass for every friend, from its own address.

**The cause.** Addresses were counted only where a ticket was exchanged.

**The fix.** A pass has 8 bytes of its ticket's hash. Each tracker, and so each origin, serves the passes of one ticket at five addresses at a time. An address is forgotten after 90 s of silence.
The refusal is not sealed, so a viewer that only changes its network plays on from its parents, and keeps asking.

**What it cost.** A table entry for each ticket in use. If five households watch on one ticket and one changes its address, it gets no new parents or lease from the origin for up to 90 s.
A parent can tell that two children have the same ticket. A listener who answers faster than the origin, five times running, can hold all five addresses and keep a buyer who is just joining from that origin, for as long as it keeps that up.
[That has since been fixed](655-a-listener-held-a-tickets-addresses.md), for a buyer that stays on its network.

**What is left.** A parent knows only its own children, so modified viewers who are told where parents are can all be fed. Binding a pass to one address would stop that, but a parent often sees an honest child at another address than the origin does:
by IPv6, on its own LAN, behind a carrier's pool of addresses, or as a browser.
Nor would binding be enough. An honest viewer that moves must be given a pass for its new address, so friends could fetch theirs in turn and keep them, unless passes lasted only a minute or so.
Then every viewer would need a signature from the origin each minute, and would lose its parents whenever it could not get one. We did not build it. `one_pass_is_fed_by_viewers_at_no_more_addresses_than_its_ticket_works_from` is expected to fail.

**Tests.** `one_pass_works_from_no_more_addresses_than_its_ticket_does`, in `hostile`, and `passes_that_one_buyer_fetches_for_friends_work_from_five_networks_at_a_time`.
