# 1747. Tickets wait for no disk

**Found by** the review of 0.5.0, D3, and confirmed by the outside check. A stalled disk hung the list of streams and `POST /api/tickets`.

**Cause.** Both took the lock on the streams, which is held while summaries are saved.

**Fix.** A ticket is signed from the list in memory, merged with the other server's answer, and takes no such lock. Other requests wait 20 s for a lock, and then get 503.

**Test.** `tickets_are_sold_and_an_abandoned_request_is_dropped_while_the_disk_stalls`.
