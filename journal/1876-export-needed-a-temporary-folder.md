# 1876. `export` failed with a read-only temporary folder

**Found by** the outside check of 0.5.0, reports 13. RTMP with MP3 gave none of 150 pictures.

**The cause.** ffmpeg's warnings went to a temporary file.

**The fix.** They are read from a pipe.

**Tests.** `an_export_needs_no_temporary_folder`, `export_needs_a_writable_tmp.py`.
