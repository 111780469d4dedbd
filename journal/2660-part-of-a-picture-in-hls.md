# 2660. A run's last HLS segment could end within a picture

**Found by** the fourth outside check. At 3 Mbit/s a plain takeover showed it.

**The cause.** [The piece that was growing](1834-the-hole-at-each-takeover.md) ends with a generation, and a full generation of MPEG-TS ends at any packet.

**The fix.** Such a segment's name says that its run stopped there, live or in a replay. It lacks any last picture or sound that is [not known to be whole](1882-half-a-picture.md).

Reading this showed another fault. With keyframes over 2.5 s apart, that piece shares a segment with a listed one, and their name could not be served. They are now named by their generations.

**Tests.** `only_a_last_picture_that_is_cut_short_is_left_out`, `what_was_growing_is_listed_up_to_the_keyframe_that_the_next_run_begins_with`, `hls_serves_part_of_a_picture.py`.
