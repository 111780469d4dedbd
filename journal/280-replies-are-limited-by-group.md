# 280. The kernel's replies are limited by group

**How it showed.** One address opened 2,600 WebSockets, and sent old TCP segments on each for 4 ms. That held an origin at 120% of its cap for ten seconds, stopped the stream for 12 s, and made a standby take over.

**The cause.** [A connection was muted](173-stray-segments.md) only after it had drawn replies itself, so each fresh one was good for a tick at line rate.
The replies were charged to the stream as a debt with no floor, and heartbeats waited behind that debt.

**The fix.**

- Segments without data are counted for each prefix, and for all prefixes together. A group that passes its limit is *silenced*: all its connections are muted, new ones too, until its excess is paid off.
  Nothing tries to tell a stray from an honest acknowledgement, since a caller can dress one as the other.
- Lease holders and the edge are grouped apart, so no stranger can have them silenced. They have the same limits among themselves, where before they were never muted.
- Debt against the cap lasts a second at most. The strangers' own budget still repays all of it.
- A heartbeat is never refused. It fits the 2% that is left below the cap.

| Group | May draw | At once | Is silenced for |
|---|---|---|---|
| A prefix | 40% of the strangers' budget | 2% of a second's cap | Its excess at 1% of the cap, from 1 to 60 s |
| Everyone, but for three silenced prefixes | 60% | 4% | Its excess at 10% of the cap, from 0.2 to 60 s |

Attaching a filter took 15 µs, so the kernel would go on answering for 40 ms while 2,600 were attached. Raising a socket's least TTL took under 2 µs. So that is done to all first, and the filters follow at the next tick.

In one run of the same attack afterwards, the fullest second held 79% of the cap, viewers played 100%, and the standby stayed put.

**What it cost.** Honest callers with no lease who share a prefix with an attacker are muted with it. So is an office that closes hundreds of connections in the same instant: 2,500 at a cap of 12 Mbit/s earn about 20 s, by arithmetic.
Four or more prefixes could keep all strangers muted much of the time, until [291](291-a-few-prefixes-silenced-everyone.md). The first tick of a flood is still answered at whatever rate it comes.

**Tests.** Those in `egress/replies.rs`, which include an office and a storm, `a_prefix_that_draws_too_many_replies_has_its_unused_connections_muted_too`, and `no_debt_stops_a_heartbeat_or_stops_the_stream_for_over_a_second`.
`audit/cases/security/strays_in_turn_stop_the_broadcast.py` and `strays_force_a_takeover.py` show it with the real program.
