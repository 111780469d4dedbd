# 1787. A backup that connected late repeated video

Found by reading the change of journal 1780, and shown in its model.

**Cause.** A connection that came after the last encoder's end was taken for that one's return, and went on air at once.

**Fix.** Within 30 s, only one in the same role is. Any other is lined up as one in reserve would be. A picture that recurs within 8 s no longer lines two up, since the least delay that fits may be too little.

**Test.** `a_delayed_backup_that_connects_only_after_the_main_encoder_is_lost_repeats_nothing`, and the test in `encoders/timeline.rs`.

**Cost.** Viewers skip up to 8 s where nothing lines the two up. A second encoder that is not marked as the backup still passes for the first, if it connects only after that has gone.
