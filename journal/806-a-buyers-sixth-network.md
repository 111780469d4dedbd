# 806. A buyer was refused on its sixth network

**How it showed,** on simulated time. One buyer started its app on six networks in turn, as a phone does. On the sixth it was told that its ticket was shared, though nobody else was watching.

**The cause.** The origin remembered each network on which a ticket had been exchanged, until the ticket ran out or the origin restarted.

**The fix.** When a ticket has five networks, the one that has been silent longest gives way to a new one, if it has been silent for 90 s. That happens at most once in five minutes.

Silence alone would not do. In a large swarm browsers stop calling the origin while they watch, so a published ticket would gain five viewers every 90 s.

**What it cost.** By arithmetic, such a ticket can still gain twelve browsers an hour. A buyer that starts on a seventh network soon after its sixth waits for up to five minutes.
The origin makes one more look-up for each request on a paid stream.

**Tests.** `a_buyer_who_starts_afresh_on_a_sixth_network_plays` and `a_sixth_household_gets_no_pass_however_long_five_have_watched`, in `hostile`, and `a_tickets_silent_networks_give_way_to_one_newcomer_in_five_minutes`.
