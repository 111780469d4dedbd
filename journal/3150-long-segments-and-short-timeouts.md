# 3150. With rare keyframes, a browser on the viewer's own HLS stopped at a break, and lost the end

**Found by** the sixth outside check. With keyframes 10 s apart, hls.js never showed the second half, and ended on second 49.9 of 59.

**The cause.** [A browser's segments](2855-browsers-get-whole-groups-of-pictures.md) had grown [to 10 s](2662-rare-keyframes-at-low-latency.md), while four rules still assumed about a second:

| Rule | Was | Is |
|---|---|---|
| A player that asks for nothing has gone, and so has its choice of rendition | After 8 s | After four target durations, if that is longer |
| `watch` and `Client::wait` serve on after the end | For `max_delay` | Longer by as much as that exceeds 8 s |
| A newcomer after a break waits for | Three segments | No more than fill 6 s |
| A newcomer at the start waits for | 3.5 s of video | Chromium's own player waits for three segments. It failed 4 starts of 4 with fewer. |

**What we did not build.** With short segments hls.js is 5 s behind, and with these 35 s. But no header tells it from Shaka.
By its source, Shaka refuses a segment for lack of parameter sets, which we could add. It also resets its buffer whenever a segment's time is a millisecond off the playlist's, and would then show nothing until the next keyframe.
Low-latency parts would serve both, but need blocking reloads that outlast half-time.

**A wrong turn.** We counted Chromium's `Accept-Encoding` as part of a player's identity. It sends that only for playlists, so it was refused its own last segments.

**The cost.** With such keyframes, `watch` stays up to 40 s after the end if a browser was watching.

**Tests.** `a_player_of_long_segments_is_remembered_…`, `only_a_newcomer_that_counts_segments_…`, `a_choice_holds_between_the_requests_for_long_segments`,
`rare_keyframes_end_local_hls_in_a_browser.mjs` and `chromium_fails_to_start_local_hls.mjs`.
