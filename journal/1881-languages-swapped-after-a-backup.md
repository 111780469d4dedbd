# 1881. `watch` swapped the languages after a backup encoder

**Found by** the second outside check of 0.5.0. After an encoder with only French, the English PID had French for good.

**The cause.** The muxer remembered only the last chunk's tracks.

**The fix.** Each language keeps the PID that it first had. If the first PID would be silent, it borrows another track meanwhile.

**Tests.** `each_language_is_back_on_its_pid_after_an_encoder_that_lacked_the_first`, `watch_swaps_the_languages_after_a_backup.py`.
