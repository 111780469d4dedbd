# 283. A flood at another port

**How it showed.** With 20,000 SYNs a second at a closed port of the origin's host, 0 to 18 of 112 honest callers were served.

**The cause.** The kernel counts resets and SYN cookies only for the whole host. [The search for a flood's source](71-the-kernels-share-of-the-cap.md) clears a group when filtering it stops the replies. No filter of ours stopped these, so no group was ever cleared.

| Option | Judgement |
|---|---|
| Subtract the rate that goes on while we drop everything | A flood that varies its rate defeats it |
| Clear the suspects when the listener drops little | A second flood, at our own port, defeats it |
| **Count what passes our filter, by a sample** | Chosen. Nothing sent to another port can move it |

**The fix.** Once several groups have been suspects for half a second, two more sockets are opened on each of our ports with `SO_REUSEPORT`. Each drops and counts all that it gets.
One gets half of the segments of the suspects under test, and the other one in 32 of the cleared groups'. Replies count as ours only up to twice what those show to have passed. The sockets are closed ten seconds after they were last needed.

In one run afterwards, 112 of 112 were served, and a viewer with no peers played after 0.1 s.

**What it cost.** While the sockets are open, one honest SYN in 32 is lost, and is sent again a second later. Callers are still kept out for the first half second of such a flood.

**Tests.** `callers_get_in_while_another_port_of_the_host_is_flooded` and `a_gauge_counts_what_passes_and_leaves_the_port_as_it_was`. `audit/cases/security/closed_port_flood_shuts_the_gateway.py` shows it with the real program.
