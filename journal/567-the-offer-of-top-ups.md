# 567. One address could use up the offer of top-ups

**How it showed.** We found it by reading. The origin's tracker invites a viewer that lags to connect to the origin, while that has lanes to spare. One address that said often enough that it lagged drew every invitation, without ever connecting.
Honest viewers who lagged were then not invited, and those behind a strict NAT could be told that there was no path.

**The cause.** Each invitation came off one figure for the next 100 ms, whoever it went to. The origin divides the lanes themselves by prefix, but only among those who have connected.

**The fix.** Only a prefix's first two invitations in each tick count against other prefixes. Its further ones count only against further ones.
One viewer may both announce and ask for parents in a tick, so with two, nothing changes for those who have a prefix each. We tried one first, and the simulated swarm with a hiccup then played 98.7% on its usual seed.

**What it cost.** Beside an office that lags, the origin may invite up to twice as many as it has lanes for.

**What is left.** One prefix can still draw an offer of eight lanes or fewer. A liar that connects still has its prefix's share of the top-ups. [Entry 568](568-what-no-tracker-can-tell.md) says why.

**Test.** `one_prefix_that_says_it_lags_cannot_use_up_the_offer_of_top_ups`.
