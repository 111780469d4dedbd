# 2306. Nobody signed the end

**Found by** the outside check of 0.5.0, core 7. When the origin died after the input's last keyframe, the standby exited with 0, and viewers and relays waited for ever.

**Cause.** A standby takes over only at a keyframe, and a passive origin signs nothing when its input ends.

**Fix.** If the partner had an audience, is not heard 0.7 s after that end, and has been silent for 1.5 s, the passive origin signs an epoch that holds only the end.
An end cannot be undone, so an origin whose partner has outlived its input never signs one, even if the two are parted later.

**Test.** `the_standby_signs_the_end_if_the_origin_is_lost_after_the_last_keyframe`, and `core/origin_lost_in_the_last_seconds_never_ends.py`.

**Left.** Viewers miss the video after the origin's death, as they do up to the next keyframe at any takeover. The standby's saved input has it.
