# 3720. A ticket gained addresses at the standby during a break

**Found by** the ninth outside check. The origin was killed in a break, and nine addresses got video on one ticket. Release 0.5.0 gave newcomers no window in a break, so it does not have this.

**The cause.** The standby's questions to the keepers went unanswered, which after a second counts as a yes. Trackers could open only what was sealed with the key of the origin that they followed. And a tracker that heard no broadcasting origin dropped such questions together with newcomers' requests.

**The fix.** A tracker answers them while it is cut off, too. It also opens questions under the other origin's key, and answers under that key. It does so only while it hears that origin, since a dead origin's key is never replaced.

**The tests** are `a_ticket_gains_no_addresses_at_the_standby_after_the_origin_dies_in_a_break` and `core/standby_in_a_break_gives_a_ticket_more_addresses.py`.

**Cost.** One more key is tried on a datagram that does not open. No format changes.
