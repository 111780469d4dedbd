# 3722. A rolling restart of the trackers gave a ticket five more addresses

**Found by** the ninth outside check. Five apps watched on one ticket, and after both trackers had restarted in turn, five HLS players did too. Release 0.5.0 has it as well. It is **not fixed**.

**The cause, by reading.** A newcomer waits only for the count of exchanges. Apps that have a pass exchange nothing, so a restarted keeper never had them in that count.

**Tried and undone.** A keeper also refused an exchange while five other homes were showing the ticket's passes. The case still gave 10 addresses after 10 s, and 5 after 45 s. Why was not traced.

**Not tried.** Newcomers could wait for the count of shown passes too, but that would outlast `once_counted` when a keeper has just died.

**The test** is `core/rolling_restart_gives_a_ticket_more_addresses.py`.
