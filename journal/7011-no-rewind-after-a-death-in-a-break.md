# 7011. Nobody could rewind after a death in a break

**Found by** the outside check of 0.7.0, recording 5. The origin died while the encoder was off. The standby had all the video, and answered 404 to every request for it.

**Cause.** It left old video to a partner that had been broadcasting, and only a takeover ended that. None comes without input.

**Fix.** It leaves it only to a partner that it hears.

**Test.** `standby_refuses_old_video_if_the_origin_dies_in_a_break.py`.
