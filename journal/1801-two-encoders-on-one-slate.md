# 1801. Two encoders that began on one slate were lined up wrongly

Found by the third outside check. 10.5 s were neither played nor recorded. Journal 1780 had caused it. A slate that was over also hid a real delay, so 66 pictures played twice.

**Cause.** Their first keyframes were the same bytes, so the gap between their starts was taken for a delay.

**Fix.** Only the latest keyframe that both have had counts, and only if one of them has had at most one since.

**Test.** `two_encoders_that_only_began_alike_are_not_taken_for_copies`, `past_slate_hides_a_backups_delay.py` and `encoders_that_start_on_a_slate_are_lined_up_wrongly.py`.

**Cost.** While their pictures are still byte for byte the same, they pass for copies.
