# 1804. One lost datagram made a takeover skip 8 s

Found by the third outside check. Journal 1784 had caused it.

**Cause.** One keyframe that differed was taken for another encoder.

**Fix.** It is taken for damage if the one before matched, and both copies came within 0.1 s of the lag that this showed.

**Test.** `nor_is_one_whose_last_keyframe_was_damaged_on_its_way_to_the_origin`. `lost_datagram_makes_a_takeover_skip_8_s.py` now lacks 1.0 s, as its control does.

**Cost.** If the other origin's new encoder happens to keep that phase, it is noticed one keyframe later. Two damaged keyframes in a row still cost 8 s.
