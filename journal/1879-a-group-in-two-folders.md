# 1879. A join left out a group that two folders had between them

**Found by** the outside check of 0.5.0, on the list of what [1012](1012-joining-two-folders.md) left. 25 saved pictures were called not recorded.

**The cause.** Only whole groups were joined, and a take's bytes before its first keyframe were never read.

**The fix.** The second folder's first bytes are sought at the end of the first's. What follows is read as more of the first's input, which makes that group whole in any codec and container.

Splicing by frames would also mend two muxers' copies. It was not built, since a muxer begins a connection at a keyframe, and only a copy of bytes begins between two.

**The cost.** A join with such a place reads the input once more, and twice if it mends it.

**Tests.** `a_group_that_each_origin_has_a_part_of_is_joined_whole`, `join_leaves_out_the_rest_of_a_group.py`.
