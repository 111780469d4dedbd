# 2702. nginx repeated a yes without limit

**Found by** a second reading of the tests. While every origin answered 404 or 502, a player with an expired ticket went on getting segments.

**The cause.** An answer allows itself to be repeated for 30 s after an error. nginx keeps to that only for a broken connection. For a status it has `proxy_cache_use_stale`, which has no limit.

**The fix.** After those statuses nginx asks its own loopback port, which hangs up.

That alone refused good players. After a restart at half-time, `serve` left the match idle and answered 404 until the encoder came back, and only the endless yes had hidden that. A question about a player that was let in now starts the match's origin.

**The cost.** A line in nginx's error log for each such question.

**The test** is `edge_repeats_a_yes_without_limit.py`, which has both.
