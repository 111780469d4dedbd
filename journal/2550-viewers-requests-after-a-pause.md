# 2550. After a pause, viewers were answered from the old list of matches

**Found by** the third outside check. `/NAME/status` gave the title of a match that the other server had deleted, and 404 for the one that had replaced it.

**The cause.** The API asks the other server before it answers. Everything else on the port went by the sites that were set up before the pause, until the next periodic exchange.

**The fix.** After a gap of half a second, a server of a pair holds every request outside `/api` until it has called the other and brought its sites up to date. It does not wait for one that is known to be away.

The script's control then failed: with no pause, the other server's pages lagged a confirmed change by up to 0.1 s. It now updates them before it answers the call.

**The cost.** Up to 0.1 s and a round trip after each pause, or 2 s if the other server has just gone or the disk has stalled. After those 2 s it answers from what it has, as a parted server does. Each request takes one more lock.

**The tests** are `a_server_that_resumes_tells_viewers_nothing_from_its_old_list` and `resumed_server_answers_for_a_removed_match.py`.
