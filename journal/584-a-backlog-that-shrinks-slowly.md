# 584. A backlog that shrinks slowly

**How it showed.** After the origin had stood still for 20 s, an encoder whose link had 5% to spare had its backlog dated as new from the third second on.

**The cause.** A backlog was taken to be over unless it shrank by 0.3 s in every 3 s. That margin was meant for jitter. But the comparison is with the *least* that the stream has ever been behind,
and jitter soon stops lowering that.

**The fix.** A new least by 20 ms is enough. That covers any link with 1% to spare.

**The cost.** On such a link viewers wait until the backlog is under 8 s old, which after a pause of 20 s and with 5% to spare is four minutes. They used to play it that late. An encoder that is restarted drops its backlog, and ends the wait.
An encoder that stood still with the origin can be believed 3 s later for each time that its jitter sets a new least.

**What cannot be fixed.** Take an encoder that stood still with the origin, and one that went on and whose link has nothing to spare. The origin gets the same bytes at the same times from both.
The first is live and the second is late, so one of them must be misjudged. A limit near zero is still a limit.

**The tests** are in `crates/server/src/ingest/backlog.rs`.
