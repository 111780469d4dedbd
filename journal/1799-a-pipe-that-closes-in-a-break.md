# 1799. A pipe that closed in a break ended the match

Found by the second outside check of 0.5.0. Viewers were told that it was over, though the standby's pipe went on.

**Cause.** In a break the standby has no input, which looked the same as its end.

**Fix.** A standby whose pipe is open says so. If it was fed for as long as the origin was, the origin waits, and signs no end. Release 0.5 drops a heartbeat with a new field, so only one a second has it. Waiting for a fixed time was not built, since a break may last any time.

**Test.** `an_origin_whose_pipe_closes_in_a_break_yields_to_a_standby_whose_pipe_is_open`, and `one_closed_pipe_ends_the_match_for_all.py`.

**Cost.** After a break, the end comes only when both pipes have closed, and up to 3.5 s later. A partner that is paused or cut off still passes for lost, as a known issue: to wait for it would keep every lone survivor from ending.
