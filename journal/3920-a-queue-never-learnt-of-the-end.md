# 3920. A queue never learnt of the end

**Found by** the tenth outside check. Release 0.5.0 has it too. Five apps were in a queue, and their line was cut for 25 s over `stream end`. Three minutes later they still said "queued".

**Cause.** A viewer that was queued or refused never asked for the status, to spare the server. An ended match answers nothing else.

**Fix.** It asks once a minute, as a page does, and heeds only the end.

**Cost.** A request a minute to each origin, from each app that is kept waiting.

**Tests.** `a_viewer_that_is_turned_away_asks_once_a_minute_and_learns_of_the_end`, and `player/queued_watch_never_learns_of_the_end.mjs`.
