# 7102. Levelling under `serve`

**Found by** the outside check of 0.7.0, `serve` 1 and 3. A removed match was never copied, and 301 of its 480 pictures were lost with a disk. On a nearly full disk an ended match was called level for good, with no warning.

**Cause.** A match was level from the first time that the copy said so, and a removed one was not looked at.

**Fix.** What the copy has shown holds only while the bill's last time on air is the same, and the other server has not started again. Each server tells the other a number for its start, and how many matches it has yet to level. The server's `folders_level` needs both counts to be 0.

A removed match takes its turn after the listed ones, if either server has any recording of it. The list has dropped its bill and whether it was paid for, so those cross in the pair's messages during that turn.

**Not chosen:** keeping each log's holdings in the list. A server could then tell what it lacks with no partner, but the list only grows, and a hole that both have would make a replay incomplete for ever.

**Tests.** Those in `serve/levelling.rs`, and the two scripts.

**It costs** a few seconds of comparing for each kept recording, after either server starts.
