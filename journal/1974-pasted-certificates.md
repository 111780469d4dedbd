# 1974. A pasted certificate chain lost its intermediate

**Found by** the third outside check.

**The cause.** The PEM reader skips any line that does not begin with `-----BEGIN`.

**The fix.** Certificates are read as every other pasted file is, and each section is given its own line. A file in UTF-16 is refused with that reason.

**The tests** are `certificate_files.rs`, `text_file.rs` and `pasted_certificate_loses_its_intermediate.py`.
