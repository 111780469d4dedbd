# 2855. Shaka showed half of the viewer's own HLS

**Found by** the fourth outside check. With keyframes 2 s apart, 0 of 107 pictures seen were from the second half of a group.

**The cause.** Segments lasted a second, keyframe or not, and Shaka shows nothing of one with no keyframe.

**The fix.** A player whose `User-Agent` is a browser's gets segments that run from keyframe to keyframe, as [the origin's](1050-segments-that-stand-alone.md) do. 44% of Shaka's pictures are now from the second half, against 42% from the origin.
Cutting so for every player would be simpler, but VLC then [froze for 3.3 s](73-an-encoder-returns.md#hls) after an encoder's return, against a limit of 3.

**The cost.** A viewer that serves HTTP remuxes twice, and keeps 24 more segments: 30 MB at 5 Mbit/s with keyframes 2 s apart. A browser is told to stay 6 s behind, where it was 3. Keyframes over 10.5 s apart, or rarer than at first, still give segments with none.

**The tests** are `a_browsers_segments_run_from_keyframe_to_keyframe` and `shaka_shows_half_of_local_hls.mjs`.
