# 2553. A server with a stalled disk sold tickets for a deleted match

**Found by** the fourth outside check: 35 tickets of 50.

**The cause.** The other server's changes were shown to readers once a save had succeeded or failed. One that hung did neither.

**The fix.** They are shown before the save, since the other server's disk has them.

**The tests** are `a_server_whose_disk_has_stalled_still_learns_what_the_other_has_saved` and `stalled_server_sells_tickets_for_a_deleted_match.py`.
