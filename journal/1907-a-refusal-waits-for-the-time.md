# 1907: A refusal of a ticket waits for the signed time

**Found by** the outside check of 0.5.0, access 2 and 3.

**How it showed.** A season ticket was refused at a free match, for 11 and 15 of 60 apps, and for every browser once the first server was dead. With that server dead, a viewer with no ticket was never told so.

**Cause.** Only the signed time says whether a stream is free. A sealed refusal that came before it was final, and an unsealed one was ignored. The time was asked only of the first server.

**Fix.** No refusal counts until the time is known, and the server that refused is asked for the time too.

**Tests.** `a_refusal_that_comes_before_the_time_keeps_nobody_from_a_free_stream`, `a_viewer_is_told_what_is_wrong_with_its_ticket_when_only_the_standby_lives`, `season_ticket_is_refused_at_a_free_match.py` and `page_misjudges_tickets_once_the_first_server_is_dead.mjs`.

**Cost.** A refusal that overtakes the time is shown only at the next request.

`make paired`, run once for 1907 to 1909 together, gave the same figures before and after.
