# 3207. Paused browsers counted as playing

**Found by** the seventh outside check. Five browsers added 7.16 MB to what was played in 20 s, and 7.11 MB once all had paused.

**The cause.** The core counts a generation as played when it hands it over.

**The fix.** The bill and the offload leave out the share of the origin's sample that has paused, waits for a tap, or cannot decode. HLS players are not in that sample, so they count as before. A report from each viewer would be exact, but the origin also judges its delivery by those.

**The tests** are `a_paused_browser_plays_nothing_and_does_not_speak_for_hls_players` and `player/paused_browsers_count_as_offload.mjs`.
