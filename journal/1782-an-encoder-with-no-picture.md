# 1782. Sound alone kept a backup off air

**Found by** the outside check of 0.5.0, U7. None of the backup's pictures was played or recorded.

**The cause.** Any bytes counted as delivery.

**The fix.** Pictures are timed too. A frozen picture that is still coded counts as one.

**The tests** are `ingest/encoders/tests.rs` and `main_with_no_picture_keeps_the_backup_off.py`.
