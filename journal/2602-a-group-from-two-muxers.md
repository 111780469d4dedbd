# 2602. A join left out part of a group that came through two muxers

Found by the outside check of 0.5.0, U6. [Journal 1879](1879-a-group-in-two-folders.md) had mended only equal bytes, on the wrong guess that a muxer always begins at a keyframe.

**Cause.** The second folder's first pictures can be decoded only after the first folder's, and nothing carried them over.

**Fix.** Both ends are taken apart into frames. A picture that each has once gives the difference of their clocks. The first loses its unfinished frames, and goes on with the second's, in its own container. MPEG-TS may have any codec, and FLV H.264 and AAC.

The first version wrote no tables before a keyframe, so our own reader saw none, and never changed to the second folder. The test also showed that a keyframe had different names in FLV and in MPEG-TS, so that such folders were joined by their clocks. It is now named by its slices.

**Test.** `a_group_that_came_in_halves_through_different_muxers_is_joined_whole` has four pairs of muxers, both orders and both formats, and checks every decoded picture and every frame of sound.

**What cannot be fixed.** Pictures from before another *encoder's* first keyframe refer to ones that nobody saved. `--raw` still writes them.
