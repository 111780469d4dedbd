# 3107. A join lost sound where two muxers had interleaved it differently

Found by the test of [journal 2602](2602-a-group-from-two-muxers.md). Up to eight frames were lost, or repeated in MPEG-TS, with no word of it.

**Cause.** A join takes whole groups, and one muxer may put a frame before a keyframe and the other after it.

**Fix.** Either copy's sound around that keyframe is the guide. The end of the last group's sound and the start of the next's are found in it by their bytes. The last group loses the packets that overlap, and gains the frames between. The next is never changed, nor is anything if the two copies have the same bytes.

**Test.** `no_sound_is_lost_where_two_muxers_put_it_on_different_sides_of_a_keyframe` compares every frame of AAC, MP2 and AC-3, for each order of muxers and in both formats.

**Cost.** A join that changes folder reads both once more.
