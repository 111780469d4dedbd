# 2756. The last second of a half

**Found by** the second outside check of 0.5.0. When the encoder left, viewers who had only HTTP lost up to its last second.

**Cause.** An object is served only once it is full.

| Option | Verdict |
|---|---|
| Fill it with empty generations | Not built. Logs, exports and older viewers would all meet them |
| Send what there is in the 409 | Not built. No cache keeps that, so a crowd would draw it from the origin |
| **Give each generation a name of its own, under its object's key** | A cache keeps it, and nginx's rules are as they were |

After 1.5 s with nothing, a viewer that has been told "not yet" fetches those one by one.

**Tests.** `a_viewer_with_no_peers_plays_all_that_came_before_a_break`, and `hls/http_viewers_lose_the_last_second_of_a_half.py`.

**Cost.** At each break, a request for each such generation and one more. The picture may stand still before that last second.
