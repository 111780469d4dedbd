# 2351. The bill had what the edge did not send

Found by the outside check of 0.5.0, hls 11: after nginx was down for 3 s, the bill had 188% of its bytes. The last two rows were left open in journal 1600.

| Cause | Fix |
|---|---|
| A viewer that turned to the origin kept its lease on the edge, which was still estimated, and then given the origin's bytes. | A grant on the origin's port stops that lease's meter. |
| The origin kept a tracker's highest estimate. | It follows corrections. |
| A viewer's probe for a takeover also reaches a tracker, which moved the lease back to the edge. The viewer ignores that answer, and stayed at the origin. | The probe names the server that the lease is on. |
| A fetch with no response was billed in full. | It still counts against the budget, but `lost_bytes` takes it off the bill. One that fails at once is no request either. |
| Nobody billed a lost tracker's viewers until they renewed elsewhere. | The origin says when the tracker was last heard, and the next bills the stream's rate for that time. |

Without the third the case read 128 and 131%, which we traced only by logging every request. With it, it reads 100%.

A fetch that times out on a slow line may have been sent whole, and is now left out. `lost_bytes` is a new field, which older servers skip. Trackers' orders have a new field too, so they must be of their origin's release.

`make paired` compared this, with journals 2350 and 2358, against a build that also lacked some other fixes. All 53 comparisons passed, with served at −0.0001 and quality at −0.0003 overall. One was unsure: the median start in `leases_skip_in_a_busy_scene`, at +0.39 s.

Tests: `hls/bill_counts_an_edge_that_viewers_have_left.py`, and the last two in `edge/tests/places.rs`.
