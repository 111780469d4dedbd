# 7302. `send` kept pictures without their keyframe

**Found by** the outside check of 0.7.0, connectors 6. With keyframes 10 s apart, an outage of 23 s lost 55 pictures, and `send` said nothing.

**The cause.** It trimmed by age alone. Its warning looked at the oldest byte, and not at where the resend began.

**The fix.** It keeps from the last keyframe that is over 30 s old, which costs one more group of memory, within the same 256 MB. The warning goes by the resend's start.

**Tests.** `each_picture_of_the_last_half_minute_is_kept_with_its_keyframe_and_no_earlier_group_is`, and `send_drops_a_long_group_within_its_25_s.py`.
