# 3818. The end of a slow backlog was never asked for

**Found by** the tenth outside check. After an outage of 50 s, a server took 1.6 s for each segment of 2 s. The export lacked 250 pictures that it listed and served, and said so.

**The cause.** A whole backlog had 30 s, however well it was coming.

**The fix.** The 30 s count from the last segment that came, for any entry that is under three minutes old. An export cannot hold its other tracks back for longer.

**The cost.** A segment that never comes holds up those after it for longer, within the same 128 MB. An origin that ends by itself waits for its backlog.

**Test.** `end_of_a_slow_backlog_is_lost.py`.
