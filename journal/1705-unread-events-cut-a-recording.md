# 1705. Unread events cut a recording

Found by the outside check of 0.5.0, operator 1. `watch` kept 38% of a recording, and exited with 0.

**Cause.** One thread wrote both, and an unfinished writer passed for success.

**Fix.** Events have their own thread and a bounded queue. `watch` fails if they, or a file of video, are left unfinished.

**Test.** `a_reader_that_pauses_holds_nothing_up_and_every_event_is_written_or_counted`, and `stalled_events_reader_cuts_the_recording.py`.

**Cost.** Events that cannot be written now give status 1.
