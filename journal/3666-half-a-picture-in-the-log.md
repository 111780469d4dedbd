# 3666. An export of the log has half a picture

Found by the ninth outside check, and still open. After four pauses of the origin, `export --rendition 0` had two or three pictures with only their first bytes. So does 0.5.0.

**Likely cause.** MPEG-TS is cut into generations by size, so an origin that wakes and gives way can end its run within a picture. The export writes all that was logged.

**No fix was tried.** MPEG-TS does not say where a picture ends, so dropping each run's last would also drop whole ones.

**Test.** `core/export_of_the_log_has_half_a_picture.py`. Its floor is one picture for each pause.
