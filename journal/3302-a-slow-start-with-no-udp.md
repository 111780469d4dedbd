# 3302. A slow start with no UDP

**Found by** the outside check of 0.5.0: `leases_skip_in_a_busy_scene.toml` played 2 points less than in 0.4.

**Cause.** A newcomer whose first fetches are slower than the stream starts again on the lowest rendition, which costs no skip. But that held only for its first 3 s,
and an app with no UDP spends those on finding that out. It began on the best rendition, 5 s behind, and skipped as it stepped down.

**Fix.** Its fetches are judged until it has played.

| Means of 32 seeds | `on_time` | `served` | `quality` |
|---|---|---|---|
| 0.4, on 40 | 0.961 | 0.918 | 0.42 |
| Before | 0.945 | 0.909 | 0.39 |
| **Judged until it has played** | 0.979 | 0.934 | 0.37 |
| No longer wait for those who could upload | 0.944 | 0.911 | 0.39 |
| One fetch fewer at a time; two more | 0.928; 0.950 | 0.900; 0.915 | 0.35; 0.41 |
| A switch under way is kept when the old rendition is dropped | 0.949 | 0.915 | 0.39 |
| Each fetch is taken for 1.3 times as fast | 0.966 | 0.923 | 0.45 |

The last row suggests why 0.4 did better: it overrated fetches that overlapped. We did not bring that error back.

**Cost.** 0.02 of those viewers' quality. They still miss 99%, so the known issue stays.

**Test.** `viewers_on_http_alone_step_down_when_their_fetches_fall_behind` now requires 0.965, where it required 0.935.
