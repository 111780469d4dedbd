# 3101. A stall beside a second encoder lost a backlog

Found by the sixth outside check. A late encoder's link stalled for 2 s, and 14.8 s that it then delivered were not recorded. It was a gap in [journal 2600](2600-a-backlog-is-never-dropped.md).

**Cause.** Silence for 1.5 s put the second encoder on air, whatever that held.

**Fix.** If the silent one is too late to be played, and the other lacks what it has yet to send, the change stays a planned one. That waits for the backlog, or for the connection to time out. The reserve keeps as much more as the silence. `--drop-late-encoder` changes at once, as before.

**Tests.** `a_late_encoder_whose_link_stalls_keeps_the_backlog_that_its_successor_lacks` and `stall_beside_a_second_encoder_loses_the_backlog.py`.

**Cost.** If that link has died, viewers who already have no picture wait up to 8.5 s longer.
