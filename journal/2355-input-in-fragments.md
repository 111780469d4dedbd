# 2355. An origin fed in fragments was unready half the time

Found by the outside check of 0.5.0, operator 12. One second with no bytes counted as no input, so with fragments of 2 s `/readyz` gave 503 in 39 of 80 calls. The same test left those seconds out of the bill's viewer-hours.

An input has now stopped only once it has been silent for a second longer than its longest silence of the last ten. A fixed 3 s would be simpler, but would delay the warning for every smooth encoder. With this, `/readyz` failed in 0 of 80 calls.

Tests: `operator/live_origin_is_unready_half_the_time.py`, and the one in `server/arrivals.rs`.
