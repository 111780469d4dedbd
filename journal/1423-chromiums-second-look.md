# 1423. Why Chromium's own player failed to start

[1050](1050-segments-that-stand-alone.md) left this open for very fast links. On a busy machine it never showed, in 48 starts. Calling `play()` 0.7 s after `canplay` brought it back, in 6 starts of 8.

Chromium's media log and its source gave the cause. It treats the time before playing as a pause. If it has fetched every listed segment by the end of that, it fetches the playlist again, and fails unless there is a new one.
Dropping the dates, dropping the discontinuity sequence and doubling the target each still failed, once or twice in three.

| Option | Result |
|---|---|
| Segments of 5 s or more, so that two fill its buffer (not built) | Everyone would be 15 s behind. |
| **Leave the two newest segments out of its first playlist** | Chosen for `master.m3u8`. One would do, but a cache's second copy may be a segment old. |
| **Hold its second request until there is a new segment** | Chosen for `stream.m3u8` at the origin, where players have no addresses of their own. It delays the start by up to a segment. Behind a cache it cannot be done. |

We know that player by `identity;q=1` in its `Accept-Encoding`. With half of its starts made late, it then failed 0 of 24 at each address. The cost is that it can stay 12 s behind, where it was 8.
