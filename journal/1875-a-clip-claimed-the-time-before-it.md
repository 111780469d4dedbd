# 1875. An MP4 clip claimed all the time before it

**Found by** the outside check of 0.5.0, reports 10. Four seconds from 24 s lasted 28.

**The cause.** It kept the encoder's timestamps, and players count an MP4's length from zero.

**The fix.** Each file begins at zero.

**Tests.** `every_kind_of_input_is_exported_in_both_containers_whole_and_as_a_clip`, `export_clip_has_the_wrong_length.py`.
