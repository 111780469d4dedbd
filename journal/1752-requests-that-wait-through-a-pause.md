# 1752. A request that waited through a pause took the next match

**Found by** the third outside check. A `DELETE` by name did so 5 times of 12, and the command deleted a live match's recording.

**The cause.** Entry 1741 noted what a name meant when the request was read. After a pause, another thread has often taken in the other server's list by then. The command's own look-up was held up in the same way.

**The fix.** `Arrivals` looks at the catalogue ten times a second. For 2 s after a gap, names mean what they meant before it. The list marks streams that are newer than the request, and the command refuses those.

**The cost.** Lists and changes wait for those 2 s, and one that names a match which the other server has just added is refused with its id. Without the wait, a caller's next requests were refused too, which failed `parted_servers_lose_nothing.py` in 3 runs of 6.

**The tests** are `arrivals.rs` and `request_held_by_a_pause_takes_the_next_match.py`.
