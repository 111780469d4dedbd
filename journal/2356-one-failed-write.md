# 2356. One failed write ended the log

Found by the outside check of 0.5.0, operator 14. The thread that writes standard error returned at its first error, so after a disk had been full nothing more was logged.

It now drops that line. The next begins with a line break, since part of the last may have been written.

Tests: `operator/one_failed_write_ends_the_log.py`, and the one in `status.rs`.
