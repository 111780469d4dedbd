# 3731. `check` passed a frozen playlist

**Found by** the ninth outside check. `check` said that the edge's HLS plays, while nginx had repeated one playlist for 25 s.

**The cause.** It fetched the playlist only once, and nginx repeats the last while no origin gives it another.

**The fix.** It fetches a live playlist every second until that changes, and fails after 15 s. The segments' dates would tell sooner, but only with two good clocks.

**The cost.** It waits for a segment, beside its other checks. In a break this check fails too.

**The test** is `hls/check_passes_a_frozen_playlist.py`.
