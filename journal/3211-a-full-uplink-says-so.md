# 3211. An origin whose uplink is full says so

**Found by** our own reading (journal 1044). Such an origin slows both its answers and the edge, so viewers on HTTP blamed their own lines and stopped for 10 s.

**The fix.** It sets the same bit as a starved origin, while a quorum of its children report heavy loss or a long queue.

**What is left.** An origin with too few children in a swarm has no such reports.

**The test** is `an_origin_whose_uplink_is_full_tells_viewers_on_http_that_their_lines_are_not_to_blame`.

One paired run covered journals 3205 to 3211, with four seeds of twelve sets. It passed, and only [one set](3210-a-line-judged-by-its-first-packets.md) moved at all. The audit's `ailing` was not run.
