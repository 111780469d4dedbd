# 3666. An export of the log had half a picture

**Found by** the ninth outside check. After four pauses of the origin, `export --rendition 0` had two or three pictures with only their first bytes. So did 0.5.0.

**Cause.** MPEG-TS is cut into generations by size, so a run that is killed or gives way can end within a picture. The export wrote all that was logged.

**Fix.** Where the log breaks off, `run_end.rs` leaves out a picture that does not show its end, and says so. A picture shows it by its length, by stuffing, or by another stream's packet after it. If the picture before showed none of those, the last is kept.

It is done at the end of an export too. Otherwise a later export would not hold all of an earlier one, and could not replace it.

**Tests.** `an_export_of_a_log_that_breaks_off_has_no_half_picture` and `core/export_of_the_log_has_half_a_picture.py`.

**Cost.** One whole picture in 184 needs no stuffing, and is left out if a run breaks off right after it. A muxer that puts sound within a picture loses that sound with it, and still leaves half a picture if the run's last packet is sound. An export by 0.5.0 that ends in half a picture is not replaced, so name another file.

**Named since.** A last picture that is kept though it does not show its end is named too, so neither guess is silent. Completing it from the saved input was not built: a ladder's log and a file's have none, and a plain export has the picture anyway.
